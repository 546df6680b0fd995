# All three copies with `copies = 3`, and four voters on five machines

Status: in force. With a spare machine, `copies = 3` takes all three copies for a receipt, and a new cluster of five machines gets four voters unless only five outlast every zone.

## The problem

Two quorums that share only one machine lose writes when that machine is resumed from a snapshot. Two copies of three are such quorums, and so are three voters of five.
On three machines nothing else is possible. An outside review of 0.5.0 pointed out that on more machines both were choices, which we had listed as unavoidable losses.

All figures below are from real nodes that shared four cores of a busy machine, with windows of 2 s and a light load over HTTP. Each is one run. Nothing was measured at full load.

## `copies = 3`

The setting now uses [the rule of three zones](../storage/resumes-by-deployment.md#three-zones): a receipt takes all three copies, and the log moves to a new segment when a member fails.
It begins with format 11. A member drops a guard against a resumed writer once every receipt takes three copies, and a writer of 0.5.0 still needs that guard.

Four nodes, and eight senders at the first one:

| | Two of three (0.5.0) | All three |
|---|---|---|
| Median receipt without a fault | 24 ms | 26 ms |
| Longest wait while another node is paused, for each of the three | 0.66, 1.71, 1.63 s | 1.28, 1.27, 1.72 s |
| Longest wait after another node is killed | 0.06 s | 0.22 s |

The longest waits hardly differ, since a paused node also owns logs, which must be taken over under either rule.
The real price is in double faults. A log cannot leave a failed member while the voters have no quorum, and two lost machines of four now stop every log.

## Four voters

Five nodes with four copies. Two nodes were killed, and 8 s later 32 new senders each tried once:

| | Five voters | Four voters |
|---|---|---|
| Median write of the metadata, of 200 | 21.6 ms | 21.0 ms |
| Without n4 and n5: senders with a receipt | 25 | 20 |
| The metadata and the latest result | served | served |
| Without n3 and n4: senders with a receipt | 11 | 2 |
| The metadata and the latest result | served | **not served** |

The fifth node has no vote, so 6 of the 10 pairs of machines now stop the metadata, where none did. Those failures already stopped most logs, but the other logs could be taken over, and now cannot.
Two further costs follow from the numbers, and were not run:

- Two voters that are lost for good leave no quorum with which to drain or replace them.
- Two bad disks can lose a write that one voter missed, where among five voters two had to miss it.

In return, any quorum outvotes a resumed machine, and a lost voter has a machine without a vote to take its seat. A resume is among the faults to survive, and going on beside two failed machines is not promised.

| Who chooses | Five machines get |
|---|---|
| `setup` | four voters, or five in three zones of 2, 2 and 1. It keeps the voters of an earlier run. |
| `cluster start` | four. The torture, the benchmark and the tests' clusters keep five, so that five stay tested. |
| The Helm chart | four. It cannot see the zones without the right to list the cluster's nodes, so the guide says to set five in three zones. It reads an installed release's number from its ConfigMap. |

`helm template` cannot read that ConfigMap, and would list four voters for a cluster that has five. The nodes go by their disks then, as `SeatCountTest.fiveVotersStayFiveWhenEachRestartsWithAListOfFour` shows.
