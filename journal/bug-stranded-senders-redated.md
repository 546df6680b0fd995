# Senders that were slow to leave an isolated node missed their window

Status: partly fixed.

## How it showed

On real nodes, one of three was cut off from the others while clients still reached it. Its logs moved within a second, yet 30% of the next
window was redated: most of the events of nine of the 24 Java clients. A few seconds earlier, disks had hung.

## Cause

After a takeover, a window waited for senders in proportion to the outage, which here meant no longer than the grace. But a client's patience
with its node grows with the delays that it has lately seen, up to 10 s. The run has no record of the clients' timeouts, so we infer that
they had grown. Simulated senders that stay away for 2.5 to 4 s are redated in the same way.

## Fix

For 4.5 s after any takeover, a group waits for senders that had been punctual and whose watermarks have not reached the window's end, and
for 500 ms more, since their batches may overtake each other. As before, a short outage holds a window for at most 3 s beyond its grace. A sender that is always late, or only
has a gap in its numbers, gets no such wait.

## Cost

If punctual senders die at about the time of a takeover, for example with the machine of the node, up to two results are up to 3 s later. A
client that stays away for longer than the wait is still redated, which its receipts and the result say.

## Test

`WatermarkScenariosTest.aWindowWaitsForPunctualSendersThatAreSlowToLeaveAnIsolatedNode`. The cost is bounded by
`sendersThatDiedWithANodeHoldAWindowForThreeSecondsAtMost`.
`HeldUpSendersScenariosTest.aWindowWaitsForSendersThatTakeSixSecondsToLeaveAnIsolatedNode` shows what is left, and is expected to fail.

## Review

A second engineer found that each further takeover renews this wait in a group whose new owner found a window overdue. That is part of [what is left of the stutter](bug-stutter-holds-window.md).

In seed 6302 of [the fourth check](../audit/checks/2027-01-05-fourth.md), one of four nodes heard no other for 16 s while clients still reached it. Its logs were served elsewhere after 2.5 s at most.
Six of 24 Java clients got nothing saved for over 6 s, probably because they stayed with that node, and 1,558 of their events were redated. No fix for that has been tried. The node could send its clients away sooner.
