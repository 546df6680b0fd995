# Idle logs stop while half of the storage and the voters' quorum are away

Status: partly fixed. [A wait remains](#more-than-half) where a receipt takes two copies.

Found by a tester of the fixes to storage.

## How it showed

Four real nodes had windows of 40 s. Two were killed, which were also two of the three voters. Results stopped until those returned (P43), in both runs. Before [the fix that caused it](../0.4/storage/split-bookie-seems-in-touch.md), they stayed on time.

## Cause

A bookie that has been idle for 30 s goes on taking appends only if it reaches the metadata, or more than half of the storage machines. Only windows of over 30 s leave a log idle for so long.

## Why it stayed at first

The fix that caused it stayed, because the old bug could lose saved events. A bookie cannot tell a half that is silent from one that is cut off and goes on.
Two ways were weighed and not built: to let the half with the lowest name win, which mends only half of the cases, and to count machines whose ports are closed, which mends none in which the machines are off.

A third way was weighed later: an idle writer could send its members a sign of life, which would keep them in touch as short windows do. But a bookie and that writer's machine could then be the smaller side of a split, and see just the same.
If the writer there had an entry acknowledged without this bookie and was then resumed from a snapshot, the bookie would let it write over that entry, which it refuses today. Any rule that takes the append in the first case takes it in the second, so we kept the wait.

## Fix

That argument asks the wrong question. What matters is whether the bookie has missed entries of one writer, and not on which side of a split it is.
[Each ledger's link is now timed](../terms/resumed-writer-beside-cut-link.md), at [both of its ends](../0.5/storage/resume-guards-had-gaps.md), and a writer tells a member that it leaves out. Those guards take five seconds, and need no count of machines.

So a bookie now stays in touch if it reaches half of the machines, and at least two. On an odd number that is the old rule.

## Cost

With `copies = 3` on four or more machines, or without the large one of three zones, the 30 s no longer back up those guards in an even split.
That matters only for a snapshot that is taken in the first second of both a segment and the cut.

## Test

`ResumedWriterTest.anIdleMemberThatLacksTheVotersAndHalfOfTheMachinesWasNotAway` had been expected to fail.
`aMemberOnEitherSideOfAnEvenSplit...` had demanded the refusal of a ledger that no writer had ever sent. No bookie can pass both. It now has the ledger's writer on the other side, and demands the same refusal after six seconds.

We first let any other machine do, and changed the test of the smaller side likewise. A reviewer saw that nothing forced that. That test is back, as `norDoesItTakeALedgerThatItHasNeverHeardOf`.
So idle logs still stop if *more* than half of the storage is away together with most voters.

## More than half

The 30 s guard only segments whose receipts take two copies. Three copies outvote a resumed writer without any clock. So a bookie now needs to reach nobody if new segments have four copies, or need all three and no lost zone could lower that.

The wait stays with `copies = 3`, and in three zones of which two have one machine each and most voters, which is the default only on four machines. On three machines, over half away leaves no quorum anyway. There, going on could lose data.
A writer begins a segment, and its snapshot is taken just as this bookie is cut off. It gives receipts with the third member, which then falls silent, and is resumed beside this bookie. That has never heard of the ledger, and has no link to time, so only the 30 s make it refuse.

`status` now says of such a bookie that it "takes no entries until it reaches the voters".
`ResumedWriterTest.withFourCopiesItNeedsNeitherTheVotersNorHalfOfTheMachines` and `itSaysThatItWaitsForTheVoters` both failed before.
