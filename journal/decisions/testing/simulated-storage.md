# Running the storage protocol in the simulation

Status: in force. It runs the real code over simulated bookies, and judges by what their disks have synced.

## The problem

Up to 0.2 the simulation replaced the whole log with a model of its contract. But the quorum writer, recovery, roll-over and repair are
our own protocol, and not BookKeeper's. They were checked only by a few dozen tests with real bookies, which take minutes and do not replay,
and by a Spin model of three nodes that shares no code with them. The planted bugs "acknowledging on one copy" and "no fencing" were
edits to the simulated log, so catching them said nothing about the product.

## The options

| Option | Verdict |
|---|---|
| A second, small simulation of storage alone | Not built. It would be faster, but would miss what lies between storage and its callers. Several of the bugs found lie there. |
| Real BookKeeper over a simulated file system | Not built. Its threads and timers cannot be made deterministic from outside. |
| Our code over simulated bookies, in the one simulation | Chosen. The simulated log was deleted. |

The production code now takes time, timers and chance from a `Loop` and a `Random`, and reaches bookies through the interface `Bookies`.
`Repair` was a thread that blocked; it is now steps on a loop, with the disk behind `LocalStore`. A bookie's rules moved to `BookieGuard`,
which does no I/O.

## Decisions

**When an entry counts.** "Synced on two disks" is not enough, because during a roll-over an entry can be on two disks in the old ledger and
still be dropped. The checker commits an entry when it is acknowledged, or when a manifest closes a segment behind it. At that moment it
demands two synced copies. So a bug such as a missing write-back is caught in the first seed, without waiting for the disk to be lost too.

**Faults of storage have a nemesis of their own.** Added to the one list, 15 new kinds would have made every old kind rarer. Two of them
are set pieces, such as "one member misses the last entries, the writer dies, a second member loses its disk and the third is slow".

**Old seeds keep their workload.** Storage draws nothing from a seed's dice until the cluster, the sources and the kinds of fault are chosen.
Our first version did, which gave the sources other names, and `CrowdScenariosTest` then counted 101 partners against a limit of 96. That limit depends on
the names: with the simulated log it was also exceeded, at two of five other seeds.

**Scenarios use nodes that only store.** They crash half of a cluster, or run on two nodes, and still demand prompt results. Random runs put a bookie on
every node about half of the time, and `StorageScenariosTest` holds that layout to the same three seconds.

**Some failures are still injected above the store.** The real store outlasts most short faults. So that its callers see failures as often as before,
`WatchedLogStore` fails calls and writers while the logs are flaky, and tears checkpoints.

## What we got wrong

- A bookie that had not begun to listen was silent at first. A real one refuses the connection. The silence cost each start a timeout of four
  seconds, and logs changed hands for it.
- The model counted a log as newly served whenever a takeover returned. A paused node can hear of its takeover long after the next one.
- "The cluster is well" came too early in two cases: while a claim that a flaky metadata store had held back was still on its way, and while
  a node that had been slow still asked to be relieved. The run now waits for both before it demands that logs stay put.
- The real store trims whole segments and seldom stops a read early, so only 40 of the first 1,000 seeds read a trimmed entry, against 279.
  In random runs `WatchedLogStore` now shortens reads and hides trimmed entries, as the simulated log did, and 310 of 2,000 seeds read one.
  When the named scenarios got that too, they passed, except that `CrowdScenariosTest` counted 101 partners again.
  We counted them by kind of request. 61 were nodes that a reader had asked for the latest result, each of which asks the publisher directly to confirm it.
  So the publisher's links grew with the number of nodes that were being read, and the test passed or failed by which nodes its readers happened to pick.
  Those confirmations now go through the tree of relays ([the bug](../../bugs/before-0.3.md#every-node-that-was-read-called-the-publisher)), and all runs have short reads.
- Fewer seeds count an unconfirmed entry as dropped: 38 against 311. An entry now counts only if some disk had synced it.
- We planted "a manifest that ignores drains", and 2,000 seeds did not catch it. Only 52 of them finish a drain, so `DrainTest` remains the check of that race.

## Cost

8,000 seeds took 706 s of processor time, or 88 ms each, on a busy machine. The figure for the simulated log was at most 72 ms, on a quiet one.
