# An heir that has just had a long stall seals after the deadline

Status: fixed, as the last section tells. For a while it was called stated behaviour, and its test asserted the bug.

Found by the author of the fix that left it open.

## How it showed

Left open by [the fix for shorter stalls](troubled-heir-seals-late.md), and then shown by the author in the simulation. On full processors, one node's groups stood still for 4 s. A second after that, another node stranded the senders, stalled, and then died.
The first node took one of its logs. In all of 20 seeds the result took 11.4 to 11.5 s, although only one node at a time was at fault (P60).

## Cause

An heir puts [its deadline](../../../../docs/design/failover.md#the-deadline-of-a-result) off while senders may be catching up with its own earlier trouble, which is for four times that trouble's length. It does not know whether they really are.
By reading, a longer stall makes the result later still.

## Fix

None yet. We let the heir keep the deadline whatever came before the window's end, and the failing test passed. But P36 promises the senders of the first fault that very time, so it [cuts more backlogs short](../windows/deadline-cuts-backlog.md).
With senders that were held up from the first fault on, the result came 0.3 s sooner and about 70 more events were redated, in each of three seeds. That breaks one promise to keep another, so we took it back.

The heir would have to tell which of the two faults a sender is catching up with. A watermark shows how far a sender has come, but the log does not keep whether it was on time in between.

## Cost

None.

## Test

`StutterScenariosTest.soDoesOneWhoseStallEndedJustBeforeTheOwnerFailed`, which is expected to fail.

## When it was called stated behaviour

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. After a late takeover the new owner still waits 4.5 s for punctual senders, so the result can take over 11 s. The test is `StutterScenariosTest.anHeirWhoseStallEndedJustBeforeTheOwnerFailedSealsInTimeToo`.

## The fix

A trace showed the logs moving 6.9 to 7.5 s after the window's end, and the seal 4.5 s later. Those 4.5 s allow for two tries, of which one may hang at the failed node.
A try at a dead node ends at once. So if the roll call finds a node dead and none silent, the wait ends 10.5 s after the window's end, provided that this leaves the senders 2 s. Events that are arriving still prolong it.
All three heirs of `StutterScenariosTest` are held to 11 s again.

With a node that hangs, the whole wait stays. In `aWindowWaitsForSendersThatNeedFourSecondsAfterALateTakeover` the senders come after 10.8 s, and until then nothing tells them from senders that never come. There the events win over the time.
