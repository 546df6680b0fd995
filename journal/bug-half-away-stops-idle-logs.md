# Idle logs stop while half of the storage and the voters' quorum are away

Status: open.

Found by a tester of the fixes to storage.

## How it showed

Four real nodes had windows of 40 s. Two were killed, which were also two of the three voters. Results stopped until those returned (P43), in both runs. Before [the fix that caused it](bug-split-bookie-seems-in-touch.md), they stayed on time.

## Cause

A bookie that has been idle for 30 s goes on taking appends only if it reaches the metadata, or more than half of the storage machines. Only windows of over 30 s leave a log idle for so long.

## Fix

None. The fix that caused it stays, because the old bug could lose saved events. A bookie cannot tell a half that is silent from one that is cut off and goes on.
Two ways were weighed and not built: to let the half with the lowest name win, which mends only half of the cases, and to count machines whose ports are closed, which mends none in which the machines are off.

A third way was weighed later: an idle writer could send its members a sign of life, which would keep them in touch as short windows do. But a bookie and that writer's machine could then be the smaller side of a split, and see just the same.
If the writer there had an entry acknowledged without this bookie and was then resumed from a snapshot, the bookie would let it write over that entry, which it refuses today. Any rule that takes the append in the first case takes it in the second, so we keep the wait.

## Cost

None.

## Test

`ResumedWriterTest.anIdleMemberThatLacksTheVotersAndHalfOfTheMachinesWasNotAway` is expected to fail.

## With four copies

[Four copies](four-copies.md) do not need the rule, but a bookie does not know how many members a ledger has, so it was left. On five machines the case cannot arise: the three members that a log needs are more than half of them.
It remains on an even number of machines.
