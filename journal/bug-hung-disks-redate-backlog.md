# After all disks have hung, the senders' backlog is redated

Status: open.

## How it showed

In seed 6302 of [the fourth check](../audit/checks/2027-01-05-fourth.md), the disks of all four nodes hung for 5.5 s, and no log changed hands. Of one window's 2,400 events from Java clients, 438 were redated to the next, and 73 of that one's to the one after.
Nothing was lost, and the results counted the redated events. But after an outage a window must wait for senders that had been punctual.

## Cause

This comes from reading. The groups' threads run on, and nothing tells `SealPolicy` that their appends stand still. So it seals at the grace, while the senders wait for receipts before they send more.

## Fix

None has been tried yet. An append that takes long could count as an outage.

## Cost

None.

## Test

`HeldUpSendersScenariosTest.aWindowWaitsForSendersThatWaitedForReceiptsWhileAllDisksHung`, which is expected to fail.
