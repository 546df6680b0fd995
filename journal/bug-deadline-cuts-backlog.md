# The deadline of a result cuts the wait for a backlog short

Status: open.

## How it showed

In the simulation an owner on full processors stalled and then hung, and lost its logs about 7 s after a window's end. Its punctual senders needed four more seconds. Their events were redated, although P36 lets the window wait that long.
Without the deadline, those of the group that we looked at were not.

## Cause

A calm heir [seals 10 s after the window's end](bug-stutter-holds-window.md), since P60 promises the result within 11 s while one node is at fault.
By reading, it does so too if there is a second fault that it cannot see, for up to `max_wait` after it got the log.

## Fix

None. If a punctual sender's backlog comes 11 s after the window's end, the window either waits and breaks P60, or does not and breaks P36. An earlier takeover would make the case rarer, but would take logs from nodes that are only as overloaded as the rest (P61).

## Cost

None.

## Test

`StutterScenariosTest.aWindowWaitsForSendersThatNeedFourSecondsAfterALateTakeover`, which is expected to fail.
