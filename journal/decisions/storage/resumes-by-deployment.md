# Which deployments outvote a machine that goes back

Status: partly overturned. Four machines keep four copies, and five in three zones need all three. Later: [`copies = 3` takes all three too](../voters/three-copies-and-four-voters.md).

## The problem

[Four copies](four-copies.md) ended the losses to [a resumed writer](../../bugs/terms/resumed-writer.md), [a resumed bookie](../../bugs/terms/reverted-bookie.md) and [two bad disks](../../bugs/terms/two-bad-disks.md), and [the stale `latest`](../../bugs/0.4/storage/resumed-publisher-stale.md).
The proofs that three copies cannot do so assume three machines, one of them frozen with its clocks. But four machines kept three copies too, and so did any number in exactly three zones, which the guide favours.
A review of the known bugs pointed that out.

The rule behind all those proofs: if two sets of machines must each go on alone, and share only one machine, then putting that one back makes the second set forget the first.

| Deployment | Sets that must go on | They share |
|---|---|---|
| Three machines | any two | one |
| Four or more, no zone to bear | all but one | two or more |
| Four in three zones: a1, a2, b, c | {b, c} and {a1, a2, b} | one |
| Five in three zones | all but one machine | three |
| | {a1, a2, c} and {b1, b2, c} | one |

So four machines had no excuse. Five in three zones have one only if a whole zone is frozen, a second is then lost, and the third is resumed. Larger clusters avoid that with [six voters](../voters/even-voters.md).

## Four machines

They now keep four copies. They had kept three so that one machine was spare, which was a choice of availability over safety.

It costs a third more disk. While one machine is down, each receipt waits for all three others, and nothing is rebuilt, though three copies remain. A second failure then stops every log, where it used to stop none once the writers had moved.
Draining the lost machine brings the cluster back to three copies. A drain still needs only three of four machines up, or two lost machines of five could not be drained.
Nodes of 0.4.0 want three copies, and `/-/safe-to-stop` would never say yes beside them. So the fourth copy begins with format 10.

## Three zones

`models/three-zones.pml` was written first. It has one segment, closed by a takeover or a roll-over, with any number of members.

| Way | The model | Otherwise |
|---|---|---|
| Two of three, as before | loses an entry | |
| Two copies in each zone, receipts at four of six | holds for takeovers (1.8 million states) and roll-overs (4.6 million). Both together were stopped at over 68 million | It needs six machines, twice the disk and network, a new format, and votes among five. |
| The same on five machines: three of five | loses an entry | |
| Three of four, with two in one zone | holds | The loss of that zone stops the log. |
| **All three, and a new segment when one is silent** | holds in 185,035 states, and with two bad disks | Chosen. |

We had expected the last to need a quorum in the manifest, and the votes and digests of four members. It needs neither. A takeover's rule for two of three is only more careful than all three require, so 0.4.0 can read these segments too.
But the model showed that a resumed writer could leave two versions of an entry *without* a receipt, and readers of three members believe any (`NO_HEAD`).
So one member on another machine gets each entry first. The writer's own member came second already, so that adds no step.

| Cost | |
|---|---|
| Each receipt | Two syncs in a row, and always a round trip to the farthest zone. |
| A member dies, pauses or is slow | Its logs give no receipts until they have rolled over. |
| The voters have no quorum meanwhile | Those logs wait for it. |
| One of five machines' zones is lost | The other three must all answer, as for the voters. |

The longest that one of three light senders waited for a receipt, in seconds. Five real nodes in three zones shared four cores, in one run for each rule. The senders leave a silent node only after 2 s, which hides any difference in a single pause.

| Fault | Two of three | All three |
|---|---|---|
| None, with 0.1 s between batches | 0.16 | 0.17 |
| One node is paused, four times | 2.2 | 2.2 |
| It wakes | 0.8 to 1.1 | 1.0 to 2.2 |
| One node is killed, twice | 1.8, 0.2 | 1.7, 0.5 |
| A zone of two is paused | 3.0 | 4.3 |
| A zone of two is killed | 0.3 | 1.6 |
| All crash | 10.0 | 10.3 |

The torture, given three zones by a change to its harness, passed 22 faults at 3,000 events a second. Its slowest receipt was 4.1 s with one node or link at fault, and 34 s after a crash of all, beside other tests on the same cores. The cost at full load was not measured.

`copies = 3` keeps the old rule.

A takeover still writes an entry that it has found back to two members only, and a retry can then get its receipt. Two bad disks can lose that entry before repair has made the third copy. The manifest then has its place, so the loss is reported.

## Three zones, two of them with one machine

The loss of the large zone leaves two machines, which must go on. For that reason such a cluster at first kept two of three at all times, and so had every weakness of three machines without any zone being lost.

Now its receipts need all three too. A writer begins a segment with two of three only while no machine of the large zone takes entries, and leaves it as soon as one does. Two lost machines in different zones do not lower the quorum.
Nothing new was stored at first: a takeover treated both kinds of segment alike, [which was a bug](../../bugs/0.5/storage/two-old-disks-in-zones.md). And a resumed writer remembers the quorum together with the segment. `models/three-zones.pml` covers the closing of a segment whatever follows it.

It costs what the table above says. And a lone machine that is lost beside one of a zone of two now stops the logs, as any two of four machines do. All three cases of `UnevenZonesTest` failed before.

On four real nodes with a light load, we killed and paused the large zone, a lone machine and one of the large zone's, once each. The longest time without any receipt was 0.4 s for the kills and 1.1 s for the pauses. All 12,936 events were kept.

### A zone that the voters need

With zones of 3, 1 and 1 machines, the large one has three of five voters, and with more machines four of six. Such a cluster cannot go on without that zone, and `setup` warns of it.
Yet its writers fell back to two of three if only the zone's storage failed. Now they fall back only without a zone that has fewer than half of the voters. By default, that leaves four machines.

The cost is that receipts stop while every disk of such a zone is full or hangs, or all its storage ports are cut off.
`UnevenZonesTest.twoCopiesGiveNoReceiptWithoutAZoneThatHasMostVoters` failed before. It has real bookies in one process.

## Two of three

The proof leaves out a second member whose clock runs. That is [a bug of its own](../../bugs/terms/resumed-writer-beside-cut-link.md), and is fixed. [So is a roll-over](../../bugs/0.5/storage/resumed-writer-rolls-over.md) that cut entries off, with any number of copies.

## What remains

Each case needs a second machine that has missed the entries, and a third that has them to be silent.

| Where | What | Could it be fixed? |
|---|---|---|
| Two of three | The second member was frozen with its clocks. | Not on three machines. |
| | The snapshot is resumed within five seconds of being taken, or dates from the first second of both a segment and the second member's silence. | [Leases](#an-attempt-with-leases) and [a shorter time](#an-attempt-with-one-second) both failed. |
| | No mark that the voters still have shows the entries. | Not on three machines: the two that answer look as after a plain crash. |
| Three zones, two of them with one machine each and most voters | The same, but only for what is written while the large zone is away. | Not on four machines. The two must go on alone there, and so must the large zone with either of them. |
| Four machines in three zones | They have three voters, so a resume can still [lose metadata](../../bugs/terms/reverted-machine-stays-proven.md). | Storage cannot. |
| Four copies | Two bad disks and a fourth member that is silent for five seconds, if the entry was written while the third was away, and no fifth machine can tell of it. | [Not on four or five machines](spare-copy.md#the-bound). |

### The proof, for each default

Let {a, b} and {a, c} each have to go on alone. In one run, b crashes at some moment. In another, a's snapshot is taken then, and c is frozen with its clocks. Now a and b give a receipt, b crashes, a is resumed, and c wakes.
The memory, disks and clocks of a and c are the same in both runs. They must go on in the first, so in the second they go on without the event. It does not matter which of them wrote it.

| Deployment | Do such sets exist? |
|---|---|
| Three machines | Yes, so the loss stays. |
| Four, or five and more outside three zones | No. Every receipt takes three copies, and storage loses nothing. |
| Three zones, of which two have one machine | Yes. Take those two for a and b, and the large zone for c. The loss stays for what is written while that zone is away. A reviewer showed that this is forced only on four machines. On more, the large zone holds most voters, so the two [do not go on alone](#a-zone-that-the-voters-need), and nothing is lost. |
| Three zones otherwise | Only if a is a whole zone's machines, or a second zone is lost. One resumed machine beside one silent one loses nothing. |

### An attempt with leases

The proof leaves out a c whose clock runs. That one refuses the writer after five seconds of silence, but receipts do without it at once, and a resume can fall in between.
We made each receipt that lacks a silent third member wait until that member's five seconds are surely over. Then we paused each of three real nodes in turn, beside one sender at another node:

| | The longest wait for a receipt, s |
|---|---|
| As it is | 0.11, 0.16, 0.15 |
| With the wait | 5.4, 5.5, 5.7 |

So any one pause or cut stopped all receipts, which must go on (P60). Nor does the wait end the loss. Once c has refused, the resumed writer rolls over with c's consent, unless a mark of b shows what it has forgotten, and b's last second has none.
To close that too, each such receipt must also wait for the voters, on the same two machines. A frozen c would still lose, and `itAcknowledgesNothingBesideAMemberThatMissedAllSinceTheSnapshot` still failed. We dropped it.

What we kept is cheaper: a receipt [waits for c while c keeps pace](spare-copy.md). So c now misses an entry only if it is itself at fault.

### An attempt with one second

We also cut the five seconds to one. `itAcknowledgesNothingThroughAMemberWhoseLinkWasCut` then passed with a cut of 2 s, which it fails at five. The case that is expected to fail still failed, so the loss only becomes rarer.

But each pause of over a second then needs a roll-over, and so the voters. We killed the only voter beside three real storage nodes, and paused two of those in turn, for 2 s each. Twelve new senders then tried twice each, in one run for each limit:

| Limit | Receipts before | After the first pause | After the second |
|---|---|---|---|
| 5 s | 12 | 12 | 12 |
| 1 s | 12 | 4 | 0 |

Receipts should go on while the voters have no quorum (P43), and a crowded machine pauses for that long. Since no limit ends the loss, we kept five seconds.

## Review

A tester found [one further case](../../bugs/terms/resumed-writer-beside-cut-link.md#review). Later, someone who had written none of this tried to break each proof and each claim of safety, by reading them against the code.

| Deployment | What was tried | Outcome |
|---|---|---|
| Three machines | To tell the two runs of each proof apart by anything that the two answering machines hold | The proofs for the writer, the bookie, the publisher and two disks hold. The bookie's needs no frozen clock: a link that is cut for less than two marks will do. |
| | To lose entries outside the table above | [Five ways](../../bugs/0.5/storage/resume-guards-had-gaps.md), now fixed. |
| Four, and five or more | A resumed writer that appends, rolls over or confirms its end beside one silent member. A resumed member that denies an entry or forgets a fence. | Each needs three members, of which one remembers. |
| | To get below three copies by a drain | [It could](../../bugs/0.5/failover/leaver-struck-off-early.md), and is fixed. |
| Five or more in three zones | The same, with the first member or the other one silent. An entry that only the first member has. | It holds. Such an entry has no receipt, and a takeover may keep or drop it. |
| Four or more in three zones, two with one machine | Whether the rule at the top forces two of three | Only while the large zone is away. Fixed for all other times. |

Three machines could use all three as well, and fall back to two through the voters. We weighed that and did not build it. The record of the fall-back lies on the same two machines as the entries, unless the second member's voter works while its storage is cut off.
So it would close only that case, and only for entries of the last second before the third machine fails, since the marks have the rest. In return, each slow disk would delay every receipt, and each failure would stop all logs until the voters had a leader.

## On real processes

CRIU 4.2.1 saved the memory of the node that owned most groups, and its folder was copied, while the others were paused. One other node's storage port was shut for 7 s under load.
Then memory and folder were put back, and for 8 s only that port was open, with the voters' client ports shut too. Each receipt was then held against the replay. One run each:

| Deployment | 0.4.0 | Now |
|---|---|---|
| Three machines | 224 of 2,236 events lost | 0 of 1,868 |
| Four machines | 192 of 3,400 | 0 of 3,516 |
| Five in three zones | 64 of 3,088 | 0 of 2,628 |
| Four in three zones | not run | 0 of 2,768 |

0.4.0 lost nothing in our first run on four machines, with three senders for eight groups, nor in the first two in three zones. We went to 16 senders, and in three zones also paused the node, since its repair had probably fetched what it missed.

Debian's CRIU 3.17 does not start on this kernel. Several runs were void because CRIU could not restore the node, mostly since the launcher was still making its class archive. No hypervisor was used.

## Tests

`AllThreeTest` has real bookies, and all nine of its cases fail with the old writer. `CopiesTest` has the defaults. The simulation's seeds from 9,000 to 9,999 need all three copies, and 300 of them passed; it has no resume.
