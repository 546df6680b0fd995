# A resumed writer that rolled over cut entries off, even with four copies

Status: fixed.

Found by reading, while roll-overs were added to a model for [three zones](../../../decisions/storage/resumes-by-deployment.md). The model of four copies had left them out.

## How it showed

On real bookies, two of four members held five entries that the writer had forgotten, and no mark recorded them. The writer rolled over before its next append, and the log went on at 10 where 15 were acknowledged.
A real cluster needs a resume within a second of those entries, or members that could not reach the voters.

## Cause

Members refuse a resumed writer's *entries*. A roll-over needs none. It closed the segment where the writer remembered it to end, and checked only the marks.

## Fix

Beside announcing a roll-over, the writer asks the members how far the ledger reaches, as it did to confirm the latest result. Where a receipt takes three copies, all members but one must agree, or the roll-over is dropped. Otherwise they get 200 ms.

Counting is not enough, since the writer may have as many new entries pending as it has forgotten (`END_CHECK_ONLY_COUNTS` in the model). Nor is the last checksum, since a member can take a later entry before it has refused an earlier one.
So it reads back whatever a member holds beyond what is durable or confirmed by that member, and compares it.

## Cost

One more request to each member at a roll-over, beside the announcement, and sometimes a read of the entries in flight.

## Test

`TwoVersionsTest.aResumedWriterThatRollsOverCutsOffNothing` and `AllThreeTest.aResumedWriterThatLeavesASilentMemberCutsOffNothing` both ended the log at 10 before.
`TwoVersionsTest.aResumedWriterDoesNotTakeTheForgottenEntriesForAsManyPendingOnes` has the comparison. The model catches `NO_END_CHECK` with three members and with four.
