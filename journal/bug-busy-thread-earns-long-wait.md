# A sender could hold a window for long by keeping its group's thread busy

Status: fixed.

## How it showed

One caller sent 48 batches of 50,000 events in 1,000 regions just after a window's end, while 40 other sources of its own stayed behind. On a node with two cores the result came 8.7 s after the window.
The limit for the seal is the grace and 3 s (P37). The same burst without the late sources gave 3.5 s.

## Cause

A single pause of a group's thread of over 750 ms counted as an outage, after which senders get four times as long to catch up. It was taken for granted that no sender could cause so long a pause. But the thread also seems to pause while it works through large batches.

## Fix

The thread's own processor time tells the two apart. A pause that it spent at work counts as backpressure does, so the limit stays. In the ten seconds after a log has changed hands it is still an outage, since the work may be a replay.

In two runs the results then came after 4.2 and 3.5 s, which includes the fold. The machine was busy, and the node took fewer of the batches in those runs, so the figures are rough.

## Cost

A node that is overloaded for seconds at a time redates the backlog of honest senders sooner.

A seal still waits behind the work that the thread has begun, and a long pause of the collector still counts as an outage. Whether a sender can stretch either beyond the limit was not found out.

## Test

`SealPolicyTest.aThreadThatASenderKeepsBusyForLongEarnsNoLongerWait` and `aThreadThatIsBusyAfterAFailoverCountsAsAnOutage`. No test covers the reading of the processor time, since the simulation has none.
