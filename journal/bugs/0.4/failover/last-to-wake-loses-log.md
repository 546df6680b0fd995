# After a pause of all machines, the last to wake could lose a log

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A scenario pauses all five nodes for 3.8 s and one of them for 4.5 s, and demands that no log moves (P61). It passed with its two seeds until an unrelated change altered their stories. Of 30 seeds, 17 had failed before that change too.

## Cause

An owner that wakes may answer a heartbeat before its groups' threads have run, and so reports a stall as long as the pause. A standby excuses that if it has had such a stall itself.
But where its own groups' threads had run first, it had seen none.

## Fix

The failure detector counts the lateness of its own tick as a stall of its node.

## Cost

For 12 s after a standby was paused, it always excuses a stall of up to four times that pause, and at most 3.2 s. Before, that depended on which thread woke first.

## Test

`FailoverScenariosTest.anOwnerThatWakesLastFromALongPauseOfAllKeepsItsLogs`, now with eight seeds.

## Review

A second engineer only read the fix, and found nothing. The test kept its assertions and gained seeds.
