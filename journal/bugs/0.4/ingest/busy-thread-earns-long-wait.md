# A sender could hold a window for long by keeping its group's thread busy

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One caller sent 48 batches of 50,000 events in 1,000 regions just after a window's end, while 40 other sources of its own stayed behind. On a node with two cores the result came 8.7 s after the window.
The limit for the seal is the grace and 3 s (P37). The same burst without the late sources gave 3.5 s.

## Cause

A single pause of a group's thread of over 750 ms counted as an outage, after which senders get four times as long to catch up. It was taken for granted that no sender could cause so long a pause. But the thread also seems to pause while it works through large batches.

## Fix

The thread's own processor time tells the two apart. A pause that it spent at work counts as backpressure does, so the limit stays. In the ten seconds after a log has changed hands it is still an outage, since the work may be a replay.

At first the thread had to have worked for an eighth of the pause, lest a long stop in the middle of some work should pass for work. With 96 such batches on a very busy machine, results then came after 8.7, 8.6 and 4.6 s,
against 10.5 s before. The likely cause of the first two is a thread that got less of a processor than that.

Now the share does not matter. Whether the process stood still is asked of the node's clock, which all threads read and which notes every gap of over a second. If there was none, 100 ms of work make the thread a busy one.
The real load was not run again.

A seal still waits for the one task that the thread has begun, and a pause of the collector of over a second still counts as an outage.

## Cost

A node that is overloaded for seconds at a time redates the backlog of honest senders sooner.

## Test

`SealPolicyTest.aThreadThatASenderKeepsBusyForLongEarnsNoLongerWait` and `aThreadThatASenderKeepsBusyOnCrowdedProcessorsEarnsNoLongerWait`. In `WatermarkScenariosTest`,
`threadsThatAreKeptBusyOnCrowdedProcessorsHoldAWindowForThreeSecondsAtMost` and `aProcessThatIsStoppedInTheMiddleOfItsWorkWaitsForTheBacklog` run whole nodes.

## Review

A second engineer only read the fix. Nobody has shown that a sender can cause a single task or a pause of the collector that is long enough to break the limit.
