# After a takeover, a sender that lacked a few milliseconds owed a whole window

Status: fixed.

Found by a sweep of the scenarios with other random numbers.

## How it showed

`ShortWindowScenariosTest.anySendersMeetAnyFault`, case 32 with salt 322, marked a whole window. A sender's watermark stood 31 ms before the end, and the heir of one of its groups charged it all its usual events.

## Cause

A checkpoint held a session's count of the window before the last only if that was the largest. Without it, a session passes for one whose rate is not known yet, and owes a whole window.

## Fix

The checkpoint always holds that count. The last release reads it.

## Cost

One to five bytes for each live session in a checkpoint, which its charge already covered.

## Test

`RosterTest.aSendersLastMillisecondsOweAsLittleAfterACheckpointAsBefore`, in which the sender owed 1,000 events in place of one.
