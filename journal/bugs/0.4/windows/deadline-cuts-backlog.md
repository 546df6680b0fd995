# The deadline of a result cuts the wait for a backlog short

Status: fixed. See the last section; the others tell of the time when it was open.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation an owner on full processors stalled and then hung, and lost its logs about 7 s after a window's end. Its punctual senders needed four more seconds. Their events were redated, although P36 lets the window wait that long.
Without the deadline, those of the group that we looked at were not.

## Cause

An heir that has had no trouble of its own [seals 10 s after the window's end](../../open/stutter-holds-window.md), since P60 promises the result within 11 s while one node is at fault.
By reading, it does so too if there is a second fault that it cannot see, for up to `max_wait` after it got the log.

## Fix

None.

## Why no fix is possible

Take one node that stalls for 3.5 s across a window's end, on a cluster whose processors are all full. A punctual sender waits at that node, and its backlog comes 11.5 s after the window's end.
Only one node is at fault, so the complete result must be out by 11 s (P60). The backlog comes within four times the outage, so it must count in its own window (P36). A published window cannot take it later (P7).

The conflict would go only if the outage could be kept so short that P36 no longer covers the sender. But for those seconds the node looks like any other that is as overloaded as the rest, and taking its logs starts the fight that P61 forbids.
Magpie keeps P60, since a redated event is still saved and counted, and both its receipt and the result say so.

This does not cover a second fault that the heir cannot see. P60 does not apply then, and the heir could wait if the roll call told it of that fault. That has not been tried.

## Cost

None.

## Test

`StutterScenariosTest.aWindowWaitsForSendersThatNeedFourSecondsAfterALateTakeover`, which is expected to fail.

## How it was fixed in the end

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A new owner has no deadline for its seal any more. The test is `StutterScenariosTest.aWindowWaitsForSendersThatNeedFourSecondsAfterALateTakeover`.
