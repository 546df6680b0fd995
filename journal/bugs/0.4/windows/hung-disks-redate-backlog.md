# After all disks had hung, the senders' backlog was redated

Status: fixed.

Found by a repeated check of the promises, by someone who wrote none of the code.

## How it showed

In seed 6302 of [the fourth check](../../../../audit/checks/2027-01-05-fourth.md), the disks of all four nodes hung for 5.5 s, and no log changed hands. Of one window's 2,400 events from Java clients, 438 were redated to the next, and 73 of that one's to the one after.
Nothing was lost, and the results counted the redated events. But after an outage a window must wait for senders that had been punctual (P36).

## Cause

The groups' threads ran on, and nothing told `SealPolicy` that their appends stood still. So it sealed at the grace, while the senders waited for receipts before they sent more.

## Fix

A time of over 400 ms in which none of a group's appends becomes durable is a stall. It counts as an outage once a punctual sender is seen to be missing: its watermark is behind, or it has none and has sent nothing since the window's end.
A stall of over 4 s counts in any case. A sender's batch may need several groups, so the stalls of the others count too, which [the roll call](stranded-senders-redated.md) tells.

A first attempt counted every stall. Disks that were only slow then delayed results by up to 4 s more, although no sender waited for them.

## Cost

After a stall, a sender without watermarks that just has nothing to send is awaited too. A stall of up to 2 s, which a flood might cause, holds a window for at most 3 s beyond its grace.

## Test

In `HeldUpSendersScenariosTest`, `aWindowWaitsForSendersThatWaitedForReceiptsWhileAllDisksHung` and `aWindowWaitsForASenderWithoutWatermarksThatWaitedForAReceiptWhileAllDisksHung`.

On four real nodes, two hangs and a pause of three nodes redated nothing of the Java clients. That proves little, since six hangs without the fix redated nothing either.

## Review

Someone else stalled one node's logs in the simulation. The stall of another group could [delay a partial result](roll-call-delays-partial-result.md), so it now holds a window for 8 s at most.
