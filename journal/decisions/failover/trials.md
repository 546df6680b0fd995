# Four trials before the redesign

Status: in force. Save CPU first, and then make takeovers cheap. Raft costs more, and loses data to an old disk.

Version 0.2.0 needed 1.4 to 3.3 s for a result when a machine failed, and it used much CPU. Before changing it, we built four throw-away
prototypes, each for one question. Their code and every run's output are in the commit "Keep the code and raw results of four trials on 0.2.0",
under `journal/trials/`. The next commit removes them, because they fit only 0.2.0 (`d9f0381`) and are not maintained.

```
git checkout "$(git log -1 --format=%H --grep='^Keep the code and raw results of four trials')"
```

| Trial | Question | Decided |
|---|---|---|
| [Hot standby](#how-far-can-a-takeover-be-hurried) | How far can a takeover be hurried? | Far, but only with CPU to spare. Save CPU first, and use no fixed timeout. |
| [Twins](#can-a-design-do-without-takeovers) | Can a design do without takeovers? | Yes, but it is no fresher through one fault. It is kept in reserve. |
| [Raft](#should-a-raft-library-replace-bookkeeper-and-zookeeper) | Should a Raft library replace BookKeeper and ZooKeeper? | No. It costs more CPU, and an old disk loses data. |
| [Floor](#how-little-cpu-could-the-work-take) | How little CPU could the work take? | A fifth to a third of what 0.2.0 takes. Send fewer batches and write fewer entries. |

Unless VMs are named, the figures come from one busy, shared machine, over loopback, with one run for each row. Trust their ratios more than their values.

## How far can a takeover be hurried?

This trial patched 0.2.0 in six steps. Each row includes the steps above it. Five nodes and their load shared eight cores, at 2 M events/s
with 5 s windows, and in each row a node was paused 16 times near a window's end. Times run from the window's end to its result.

| Step | Through a fault, median and worst | Healthy, median | Server cores |
|---|--:|--:|--:|
| 0.2.0 | 1,390 and 1,637 ms | 634 ms | 2.46 |
| ZooKeeper's leader owns no logs | 1,284 and 1,519 ms | 630 ms | 2.23 |
| The standby follows the log all the time | 1,357 and 1,542 ms | 634 ms | 2.68 |
| A fixed timeout of 200 ms | 822 and 957 ms | 657 ms | 2.63 |
| Clients turn to the standby after 150 ms, and the new owner waits only 100 ms for them | 703 and 1,096 ms | 639 ms | 2.67 |
| A window closes when its senders are done | 311 and 626 ms | 174 ms | 2.84 |
| A timeout of 150 ms, and a shorter path after the seal | 315 and 531 ms | 168 ms | 2.91 |

The gains came from quick detection and from the early close. Following the log gained nothing by itself. With all the other steps in place and 10 s windows,
it lowered the worst of eight faults from 913 to 523 ms. Quick detection without quick clients redated 0.33% of a window, because the new owner sealed before the events arrived.

The same patch then ran on five separate VMs at the reference load, without TLS, and there the answer depended on the size of the machines.

| | 4 cores, patched | 4 cores, 0.2.0 | 8 cores, patched | 8 cores, 0.2.0 |
|---|--:|--:|--:|--:|
| Healthy, median | 0.64 s | 0.76 s | 0.19 s | 0.61 s |
| One machine fails, median and worst | 1.85 and 4.56 s | 2.15 and 3.28 s | 0.44 and 1.21 s | 1.52 and 2.34 s |
| Faults tried | 12 | 12 | 12 | 8 |
| Logs taken from healthy nodes | 10 | 0 | 0 | 0 |
| Server cores | 6.4 | 4.5 | 5.2 | 4.1 |

On the small machines the survivors had no CPU left, so they looked dead and lost their logs too. The clients' fixed 150 ms also fired without any fault, 32,000 times in 150 s.
Both builds gave partial results after a power cut of all machines, and each did so in a run with two slow disks. Every partial window with slow disks came with takeovers.

We therefore cut the CPU first, and judged failover on 4-core machines. We kept the [early close](../windows/watermarks.md) and the leader without logs.
The fixed timeouts gave way to [a detector that compares the owner with its standby](one-detector.md), and [slow disks](../storage/slow-disks.md) no longer move a log.

## Can a design do without takeovers?

In this design each group has two live owners, the *twins*, and each writes a ledger of its own. A client whose receipt is late sends the batch to the other twin as well.
At a window's end one twin fences both ledgers and records where they end. If it is slow, the other does, and ZooKeeper is only the last resort.
A wrong suspicion then costs a duplicate batch, and moves nothing. The design was never built, so nothing here is an end-to-end measurement.

- **Spin** found no breach in eight exhaustive searches of up to 56 million states, and caught all 19 planted bugs. A larger search ran out of memory.
- **The close alone,** on real bookies in one process, took 11 to 17 ms at the median. With the first twin, its bookie and ZooKeeper all silent it took 116 to 123 ms,
  of which 100 ms was the second twin's wait.
- **Two recoveries of the same ledgers found different ends** in 300 of 780 tries. So fencing alone cannot replace the compare-and-set of a takeover.
- **A queueing simulation** gave a worst result of 0.94 s through 50 pauses. A hot standby gave 1.55 s, or 0.89 s if it needed no ZooKeeper. With all machines 83% busy,
  twins redated 0.17% of the events and the hot standby 0.64%, with 135 takeovers in 30 s. With a fixed wait before the second send, twins redated 14%.
  The simulation is too kind: it gave 1.05 s for a case that had measured 2.17 s.

Twins would be about 3,000 lines of a protocol of our own, and would double the clients' connections and the work of summarising. Through one fault they are no fresher
than a takeover that needs no election. We chose to make takeovers cheap. Twins are the next thing to try if wrong suspicions prove to be the limit.

## Should a Raft library replace BookKeeper and ZooKeeper?

Three libraries each ran 16 groups of three replicas on five processes, with a 35 KB entry for each group every 25 ms, synced before it was acknowledged.
MicroRaft ran on a transport and a store of our own. The pause in commits is that of the worst group, and is only a part of a result's delay.

| | Magpie 0.2.0 | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|--:|--:|--:|--:|
| Pause in commits when a leader is frozen, median and worst | | 384 and 595 ms | 275 and 379 ms | 192 and 260 ms |
| The same, with a 120 ms detector of ours | | 176 and 283 ms | 145 and 215 ms | |
| Cores for replication | 0.7 | 1.5 | 1.2 | 0.8 |
| 160 groups under load | not run | collapsed | collapsed | 3.7 cores |
| A node returns with an old disk | safe | loses data | loses data | loses data |

Ratis and SOFAJRaft had election timeouts of 150 to 300 ms. MicroRaft's was 150 ms, and it held 29 needless elections in a healthy minute.
All three silently lost ten acknowledged entries to an old disk. A guard of 90 lines prevented that in the first two, but with one node away, a mere restart of a second then stopped the group.

We stayed with BookKeeper and ZooKeeper. Raft's speed came from a hasty detector and from warm replicas, and neither needs Raft. The guard against old disks,
the repair of history and placement would all have remained our own code. Partitions, power cuts, TLS and real networks were not tried.

## How little CPU could the work take?

The *floor* is a server with one thread in each process, which does only what cannot be avoided. It reads the batches of 6,000 connections, checks them, drops repeats, counts them exactly,
and answers when three copies are synced. It has no failover, ZooKeeper, fold across nodes, reads, TLS or bound on memory. The table gives the cores of five servers at 3 M events/s.

| A client sends every | An entry is written every | 0.2.0 | The floor | The floor with 0.2.0's summaries and packing |
|--:|--:|--:|--:|--:|
| 100 ms | 25 ms | 2.6 to 2.9 | 0.86 to 0.96 | 1.65 |
| 500 ms | 50 ms | 1.7 to 1.9 | 0.50 | 1.12 |
| 1,000 ms | 100 ms | 1.4 to 1.6 | 0.37 | |

A fit to 16 runs of 0.2.0 gave 13.6 µs for each batch, 256 ns for each event, 0.70 ms for each entry, and 0.47 cores besides. So events were under a third of the cost.
Neither epoll nor io_uring beat the JDK's selector. With TLS, 0.2.0 filled its four cores in 8 of 15 runs.

From this came [a batch every 500 ms](../clients/batch-interval.md), an entry every 50 ms, [one pass over each event](../ingest/one-pass.md), and the search for
[what kept a cluster with TLS saturated](../ingest/reconnect-storm.md). Exact counting was priced too. It took 18 ns an event and 11 MB a node at the reference load, but 72 ns and 149 MB
when 80% of the keys were new. Its memory has no bound, so the summaries stay.
