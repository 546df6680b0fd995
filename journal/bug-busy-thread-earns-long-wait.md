# A sender could hold a window for long by keeping its group's thread busy

Status: partly fixed.

## How it showed

One caller sent 48 batches of 50,000 events in 1,000 regions just after a window's end, while 40 other sources of its own stayed behind. On a node with two cores the result came 8.7 s after the window.
The limit for the seal is the grace and 3 s (P37). The same burst without the late sources gave 3.5 s.

## Cause

A single pause of a group's thread of over 750 ms counted as an outage, after which senders get four times as long to catch up. It was taken for granted that no sender could cause so long a pause. But the thread also seems to pause while it works through large batches.

## Fix

The thread's own processor time tells the two apart. A pause that it spent at work counts as backpressure does, so the limit stays. In the ten seconds after a log has changed hands it is still an outage, since the work may be a replay.

With 96 such batches, results came after 10.5 s in both runs before the fix, and after 8.7, 8.6 and 4.6 s with it. The machine was very busy. Only the last run was traced: it had pauses of up to 1.5 s, about a third of which was work, and the late seals all came at the limit.

So the other two runs probably still broke the limit. The likely cause is a thread that got too little of a processor to count as busy, or a long pause of the collector.
A seal also waits behind the work that the thread has begun. Breaking that work into short steps would mend more than this fix does, and was not tried.

## Cost

A node that is overloaded for seconds at a time redates the backlog of honest senders sooner.

## Test

`SealPolicyTest.aThreadThatASenderKeepsBusyForLongEarnsNoLongerWait`, and the two beside it for true outages. `aThreadThatASenderKeepsBusyOnCrowdedProcessorsEarnsNoLongerWait` is expected to fail. No test covers the reading of the processor time, since the simulation has none.
