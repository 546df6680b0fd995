# A second pause of all nodes used up the wait for the senders

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected from reading, and then shown in the simulation. All nodes pause for 4 s just as a window is due, run for 100 ms, and pause for 4 s more. The groups sealed the window as they woke,
and redated the punctual senders whose tries had missed those 100 ms (P36).

## Cause

To bound [the stalls of one owner](../../open/stutter-holds-window.md), the wait for the next tries ended 4.5 to 6 s after the grace unless some outage had lasted over 5 s. An owner cannot tell whether it alone has stalled,
so that limit also applied where all had.

## Fix

That limit is gone, and each long outage earns its own wait. An owner that stalls alone is bounded by its standbys, which can tell, and which take its log at [the deadline of the result](../../../../docs/design/failover.md#the-deadline-of-a-result).

## Cost

An owner that stalls again and again on full processors now loses its logs, and that result comes up to 11 s after its window.

## Test

`HeldUpSendersScenariosTest.aWindowWaitsForSendersThatMissedTheMomentBetweenTwoPausesOfAllNodes`. `StutterScenariosTest` bounds the cost.

## Review

Someone else read the fix and ran its tests, and found no fault.
