# A crash of all nodes just after a leap took the time back

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. All clocks were ten minutes fast, the operator ran `leap`, and all nodes were killed within a second and started with right clocks.
The time was the true one again, but groups had sealed ten minutes ahead (P58, P21). Results were complete, yet held a sixth of the events, since the rest were redated. `status` reported nothing.

## Cause

Groups sealed by the new time at once, and the nodes wrote it to their `time` files up to a second later. A leap that the cluster made unasked had the same gap.

## Fix

The voter that is to leap first sends the new time to all voters that answer. It leaps only once a majority of all voters has that time on disk. A start of the whole cluster hears a majority too, and takes the median of what they remember, in which the silent ones count as later.
A voter keeps an announced time in its file for a minute, so that its own, earlier time does not replace it before it has followed.

## Cost

There is one new message, `LeapNotice`, and a leap takes one synced write longer. While most voters cannot write that file, the time does not leap: an order gets 503, and the voters log why.
If such a leap fails halfway and the whole cluster restarts within a minute, it may start at the time that was ordered.

## Test

`LeapScenariosTest.aCrashOfAllJustAfterALeapDoesNotTakeTheTimeBack` has both kinds of leap, and `aLeapNeedsTheDisksOfMostVoters` the refusal. Both fail without the fix. `TimeFileTest` covers the file, and `RememberedTimeTest` a start by three of five voters.

## Review

A tester who did not write the fix read it, and ran the case that first showed the bug once on real nodes. All three `time` files had the leap before the crash, and the time did not go back. A leap with a failing disk was not tried.

A tester who did not write the fix ran five real voters under load. While three could not write the file, `leap` got 503 and the time stayed. With two such voters it leapt, and a crash of all straight afterwards kept the new time and every event.
The fix left a hole, which the code before it had too and which is now closed: [a voter that was cut off during the leap](cut-off-voter-undoes-leap.md) took the time back when the others restarted. A leap that the cluster makes unasked was only read.
