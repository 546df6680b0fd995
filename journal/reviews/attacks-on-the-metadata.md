# Attacks on the metadata

Status: a review. An hour's attack found that it could, mostly with a copy of the cluster.

An engineer who wrote none of the code spent about an hour trying to lose acknowledged events, or to change a published window, through the metadata.
The attack began at commit 15be9cd1, and went on against the fixes as they arrived. Each idea was tried on real voters or bookies in one process, or on real nodes.

It did not come up empty. [A second hour](#the-second-hour) is told below. Most of the first findings needed a *drill*, which is a copy of the cluster that was started from backups. A drill has the cluster's id and knows its addresses.

## What broke

| Attack | What came of it | Now |
|---|---|---|
| One flipped bit, after a voter had missed 258 elections | It served without 603 committed writes. | [Fixed](../bugs/0.4/voters/hole-after-many-elections.md) |
| A crash of all in the middle of a handover | The metadata stopped for good. | [Fixed](../bugs/0.4/failover/handover-known-only-to-leaver.md) |
| A drill's disk beside a lagging voter | All 20 committed writes were lost. | [Fixed](../bugs/0.4/voters/lagging-voter-passes-drill-seats.md) |
| A drill at other addresses, after any handover | It took all seats of the running cluster. The fix fell to two variants. | [Fixed](../bugs/0.4/voters/drill-takes-running-seats.md) |
| A drill's disk in a cluster that had stood still | Its metadata won, and real ledgers were deleted. The fix fell to two variants. | [Fixed](../bugs/0.4/voters/drill-beside-stopped-cluster.md) |
| A drill that leaves out a running node | 408 of its events were in the real cluster's results. | [Fixed](../bugs/0.4/ingest/copy-sends-to-real-nodes.md) |
| The same, at that node's bookie | Its entries became part of a real log. | [Fixed](../bugs/0.4/voters/drill-writes-to-real-bookie.md) |
| The documented restore: from nodes that return late, from one that a drill left out, and from one disk of a drill | Each left a manifest that lacked acknowledged entries. | [Fixed](../bugs/0.4/history/restore-replaces-true-manifests.md) |
| A drill's disk after 70 restarts of the real bookie | It served wrong bytes. | [Fixed](../bugs/0.4/voters/drill-ledger-has-same-id.md) |
| A twin with a drill's disk that objects and leaves | Takeovers stopped waiting for the real node, and one wiped disk then lost entries. | [Fixed](../bugs/0.4/storage/twins-objection-stays.md) |
| Metadata from before a node joined | The node was told to empty its folder. The fix fell to one variant. | [Fixed](../bugs/0.4/history/unknown-node-told-to-erase.md) |
| A twin that stops within a minute | The run that it had displaced could again prove that it owned a log. | [Fixed](../bugs/0.4/voters/epoch-of-a-replaced-process.md) |

The first needs only one bad disk, and the second only a crash.

## What held

| Attack | How much |
|---|---|
| A hot clone of a node at other ports: beside it, while it is paused, and with the first waking beside a bare quorum | Two runs of about a minute on real nodes under load, one of them after the fixes. |
| An external ZooKeeper that is put back under running nodes, and then the documented restore | Three runs of about 80 s, one of them after the fixes. In two, all nodes were killed again as the restore began. |
| The restore, cut off after more writes each time, with and without the last write's answer | Four runs of nine cuts in a row, after the fixes. |
| Kills with power cuts around handovers, some followed by `give-up` | 84 rounds on real processes, 15 of them with five voters and 44 after the first fixes. They found the stop above, and no lost write. |
| Slips with voters: swapped disks, a list in another order, and too few or too many listed | One run each. |

## What was not tried

- A clone at the same address, and a clone with its memory.
- A log that is cut back after a restore was only read. A voter whose snapshot holds a write that is then dropped seems to set its sound files aside, and to heal from the leader.
- The voters' witnesses, the manifests' tails and the recorded progress arrived late, and were only read.
- Two suspicions came from reading. A drill may tell a Java client the URL of a real node that still owns a group in its view; one try did not show that.
  And a drill's `replace-voter` is not among the requests that a real node refuses.

## The second hour

Another engineer who wrote none of the code began at commit 72bdd788, and again went on against the fixes as they arrived. This time the aim was what one bad disk, one slip or an interrupted procedure can do.
The first hour's four runs on real nodes were repeated first: the drill that leaves out a node, the twins, the external ZooKeeper that is put back, and the metadata from before a node joined. Each kept every receipt.

No attack lost an event on real nodes. One dropped acknowledged segments from a manifest in a test, one gave advice that would have lost them, one let a drill in, and the rest were hangs.

### What broke this time

| Attack | What came of it | Now |
|---|---|---|
| A node without storage runs on through the restore | It wrote the manifest that it remembered over the restored one, and dropped acknowledged segments. | [Fixed](../bugs/0.4/storage/node-remembers-lost-manifest.md) |
| A short step back, under a node that had seen the lost segment | Its takeover never ended. | [Fixed](../bugs/0.4/storage/node-remembers-lost-manifest.md) |
| An external ZooKeeper is put back under a running node that joined after the backup | The node was told to empty its folder. | [Fixed](../bugs/0.4/ingest/unregistered-node-told-to-erase.md) |
| The restore, from before the first three members were replaced | Every node waited for the time for good, and took no orders. | [Fixed](../bugs/0.4/time/no-time-without-first-members.md) |
| Disks that are full down to where rationing begins | The voters' own log took the rest, and the metadata stopped for good. | [Fixed](../bugs/0.4/voters/voter-log-takes-last-room.md) |
| One block that cannot be read, on one voter | The voter restarted every few seconds, or its node never started. | [Fixed](../bugs/0.4/voters/voter-file-unreadable.md) |
| A drill with one node on a retired founder's machine, against that hour's own fix | It took the seat of a voter that was down, and used the real metadata. | [Fixed](../bugs/0.4/voters/drill-takes-running-seats.md) |

### What held this time

| Attack | How much |
|---|---|
| Random histories on three or five real voters: moves to new addresses, new machines, wiped disks, disks and whole machines put back, handovers and changed lists, with stops in between | 94 histories of eight such events. 69 came after that hour's first fixes, and had `give-up` too. No write was lost, and none hung. |
| `replace-voter`, `give-up`, `drain`, `remove` and the restore on four real nodes under load, with all nodes killed in the middle | Four runs with 22 procedures in all, among them voters that go back, and two empty voters beside a current or a stale one. |
| The same with power cuts, which took unsynced writes from 311 files | One run of eight procedures. All 13,904 receipts were right. |
| A restore from a backup older than the retention, with the crash just after a deletion | Three of those procedures. |
| A late node whose copy names only members that have since been drained | One run. The restore lists those members again. With their drains still in force, all entries could be read five seconds later. |

### What was not tried this time

- An external BookKeeper, resumed machines, and clusters above 32 nodes. Their new fixes were only read.
- The random histories had no cut links and no pauses, and the power cuts lose no renames.
- The cuts came at random moments, or as soon as a node had finished its restore. They did not visit each step, and a few came before the command had arrived.
