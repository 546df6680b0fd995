# Two disks that go back together lose events without a sign

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Two bad disks alone now lose nothing. It also takes one more machine at fault among three, two among four, and three among five or more. [No protocol does better](../../decisions/storage/spare-copy.md#the-bound) on three, four or five.

Found by the authors, who had described it as a limit. The checks from outside of commit d1b29dd counted it as a bug.

## How it showed

The documents admit it. Ten entries are acknowledged by two members while the third is away. Both disks are then put back, and the next takeover ends the log ten entries early.

## Cause

A receipt follows two syncs, so two disks are all that knows of an entry.

## Fix

The entries cannot be saved, but their loss can be reported. Each storage node [records in the metadata](../../../docs/design/storage.md#disks-that-have-gone-back) how far it has synced each open ledger, with every mark and when it stops.
A takeover never ends a log below what two members have recorded, or what its node has heard as a standby. The missing entries keep their places, and `status` says that every copy of them is lost.

After a crash the records lack the last second. So a node also notes at its start whether its disk has lost what it recorded. If two members have, nothing says where the log ended, even if the third has all that was recorded.
The log then waits until one of the disks is restored, or both are given up. In that case a gap marks the loss, and the affected shards are listed as missing.

There is still no sign if both disks lose only what came after their last marks, their nodes could not record it as they stopped, and the node that takes over has not heard of the entries.

## Why no fix is possible

Take two runs in which machine c is down. That is one fault, so a and b must give receipts (P60). In the first run they give one for an event e, all power fails, and both disks are put back to a moment t just before e came.
In the second, the power fails at t. Then all three start. Every disk, the voters' included, holds the same bytes in both runs, so any protocol does the same in both.

| The choice | What it breaks |
|---|---|
| Go on, and publish the window as complete | P2 and P15 in the first run. This is what Magpie does. |
| Wait, for more members or for an operator | P59 in the second run, a plain power cut. All three members have answered, so there is nobody left to wait for. |
| Report a possible loss, or list the shards as missing | P53 and P59 in the second run, after every power cut. A report that is always given would also say nothing. |
| Give no receipt until a third machine has synced something | P60 in both runs, while c is down. |

Marks that come more often would not help with three machines, since the voters that record them are on the same two disks. They help when the disks of storage alone go back, and would shorten that second at the price of a vote for each receipt.
Receipts would then stop whenever the voters elect a leader, and the runs above would remain.

## Cost

About 60 bytes in each mark for each open ledger, and one more write to the metadata at a stop, which is awaited for half a second at most. A takeover reads its members' histories once more.
A log now waits for an operator in some cases of two bad disks in which it used to go on. That includes one wiped disk together with a member that is given up. None of this was measured.

## Test

In `BadDiskTest`: `twoDisksThatGoBackTogetherLoseNothingWithoutASign`, `aLogWaitsForTwoDisksThatAreWipedInACrash` and `aStandbyStopsTheLogIfTheTwoDisksHadRecordedNothing`.
`twoDisksThatLoseOnlyWhatCameAfterTheirLastMarksLeaveASignToo` shows what remains, and is expected to fail.

## Review

Someone else read it, and found no way for one bad disk to make a log wait for an operator. The argument holds. The records lack more than the last second if the two nodes could not reach the voters, which is the case that the failing test builds.

## With four copies

The proof above is about three machines, and stands for three copies, as does the test that is expected to fail. [Four copies](../../decisions/storage/four-copies.md) end the bug, and `FourCopiesTest.twoOldDisksLoseNothingThoughTheLastCopyStartsLate` tells the same story with them. It holds if all four members answer within five seconds of the takeover's first try. If the one with the entries stays away, the other three are as after a plain power cut, which must not need an operator.
In 0.4.0, the deployment that removed it was storage on five or more machines that do not lie in exactly three zones, or `copies = 4` on four or more.

## The silence

Four machines now keep four copies too, and five in three zones [need all three](../../decisions/storage/resumes-by-deployment.md). In the latter a takeover waits for the third member without a limit.
The node that gave the receipts [is a witness too](../0.5/failover/fourth-member-not-awaited.md), if it survives and takes the log over again.

A fourth member that comes too late now reports the loss. A takeover notes in the manifest which member it did not hear, since a roll-over leaves entries beyond a segment's end too. That member then looks there for an entry which calls an earlier such entry durable.
If it finds one, it keeps the ledger in `lost-segments`, and `status` says so. That comes after the window was published. It costs a name in the manifest, which 0.4.0 ignores and may drop. Five real nodes, one of them of 0.4.0, were killed in turn, then all went back to 0.4.0, which dropped the names, and forward again. They kept all 12,144 events.
`FourCopiesTest.aFourthThatComesTooLateKeepsAndReportsWhatTwoOldDisksHaveLost` failed before, and the test after it shows that a plain crash raises no alarm.

So the loss is silent only if neither a mark nor the next owner knows of the entries, and then only with two of three, or if the fourth never returns, or if no later entry followed the lost ones, or if they were the first of their segment. These were not built:

| Witness | What it would give |
|---|---|
| The other standbys, or the old owner if another takes over | What the next owner's own knowledge gives today. None survives a power cut of all. |
| Senders that show their last receipt again | The only witness of the run in the proof. It needs a new field in every client, and no exporter has one. Nor would it end the silence: a sender may exit once it has its receipt, and the two runs of the proof are then the same again. |

## The five seconds

They are a choice, but no other time would end the loss. In one run, all power fails and d never returns. In another, a, b and d have synced an entry that c has not, all power fails, the disks of a and b go back, and d returns just after whatever time was chosen.
The three that answer hold the same bytes in both. To wait for ever needs an operator after a plain power cut, which four copies exist to avoid. Two bad disks are beyond the faults that Magpie promises to bear, and that power cut is not.

So four machines must know of each entry. [They now do](../../decisions/storage/spare-copy.md), unless too many were down or slow when it was written. Only then do the five seconds still matter.
