# With an external ZooKeeper, the last node that was up could expire data early

Status: fixed. The fix and its tests have since gone, with [the external ZooKeeper](../../../decisions/storage/external-stores.md).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading [the fix that lets data expire without the first members](nothing-expires-without-first-members.md), and then shown with a simulated clock.
One node of three was left, and its clock source ran at double speed. Its data aged faster than time passed, so events would have expired before their retention had passed (P55).

## Cause

The node compared its elapsed time with that of the members that were up, and it was the only one.

## Fix

Such a node compares its elapsed time with the clock of ZooKeeper, which dates each write. A moment counts only if it passes on both. So a ZooKeeper whose clock is wrong can only make data stay longer.

A cluster whose only running clock source is the fast one, as when it lies on one machine, has nothing to compare with.

## Cost

While a node is the only one left, it writes an empty entry, `clock`, four times a second. Its data does not age while ZooKeeper takes over half a second to answer.

## Test

`LastNodeTest.aFastClockSourceAgesNothingEarly`. `ExternalServicesIT.dataExpiresWhileMostNodesAreDown` shows that data still expires with a real ZooKeeper.

## Review

Another engineer only read the fix. ZooKeeper's clock enters the pace and nothing else here, so it cannot move the time. A request that hangs ends after five seconds, and the pace is then 0.
