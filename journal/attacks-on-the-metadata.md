# Attacks on the metadata

An engineer who wrote none of the code spent about an hour trying to lose acknowledged events, or to change a published window, through the metadata.
The attack began at commit 15be9cd1, and went on against the fixes as they arrived. Each idea was tried on real voters or bookies in one process, or on real nodes.

It did not come up empty, and its last findings are still open. Most needed a *drill*, which is a copy of the cluster that was started from backups. A drill has the cluster's id and knows its addresses.

## What broke

| Attack | What came of it | Now |
|---|---|---|
| One flipped bit, after a voter had missed 258 elections | It served without 603 committed writes. | [Fixed](bug-hole-after-many-elections.md) |
| A crash of all in the middle of a handover | The metadata stopped for good. | [Fixed](bug-handover-known-only-to-leaver.md) |
| A drill's disk beside a lagging voter | All 20 committed writes were lost. | [Fixed](bug-lagging-voter-passes-drill-seats.md) |
| A drill at other addresses, after any handover | It took all seats of the running cluster. The fix fell to two variants. | [Partly fixed](bug-drill-takes-running-seats.md) |
| A drill's disk in a cluster that had stood still | Its metadata won, and real ledgers were deleted. The fix fell to two variants. | [Partly fixed](bug-drill-beside-stopped-cluster.md) |
| A drill that leaves out a running node | 408 of its events were in the real cluster's results. | [Fixed](bug-copy-sends-to-real-nodes.md) |
| The same, at that node's bookie | Its entries became part of a real log. | [Fixed](bug-drill-writes-to-real-bookie.md) |
| The documented restore: from nodes that return late, from one that a drill left out, and from one disk of a drill | Each left a manifest that lacked acknowledged entries. | [Fixed](bug-restore-replaces-true-manifests.md) |
| A drill's disk after 70 restarts of the real bookie | It served wrong bytes. | [Fixed](bug-drill-ledger-has-same-id.md) |
| A twin with a drill's disk that objects and leaves | Takeovers stopped waiting for the real node, and one wiped disk then lost entries. | [Fixed](bug-twins-objection-stays.md) |
| Metadata from before a node joined | The node was told to empty its folder. The fix fell to one variant. | [Partly fixed](bug-unknown-node-told-to-erase.md) |
| A twin that stops within a minute | The run that it had displaced could again prove that it owned a log. | [Fixed](bug-epoch-of-a-replaced-process.md) |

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
