# After a stall of all nodes, a window that waited for a sender cost healthy owners their logs

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation, with windows of a second, the groups of all five nodes stood still for 1.1 s. Three seconds later one node died and stranded a sender. Besides the dead node's logs, eight more were taken over (P61). The test now pauses that node, for which windows wait longer.

## Cause

It came with [the deadline of a result](../../open/stutter-holds-window.md). A standby forgot its own stall once results had caught up, but an owner went on reporting the same stall for 12 s.
So each node judged the others for a wait that any owner would have kept.
A standby could also become calm by a result that had just come, and then act on a heartbeat from before that result.

## Fix

An owner forgets its stall at the same point as a standby does. A standby counts a hold only as far as results are still overdue.

## Cost

A group that results have already left out, as with a short `partial_after`, no longer moves by the deadline.

## Test

`StutterScenariosTest.aCommonStallThatResultsHaveGotOverCostsNoOwnerItsLogs`. `FailingRecoveryScenariosTest.afterACrashOfAllStorageThatIsSlowToOpenMovesNoLog` fails without the second part.

## Review

Someone else only read the fix, and found no fault beyond its stated cost. Both parts can only put a takeover off, and the hold is capped by the results' own lateness.
