# A node's clock that was a little behind made a job's pause a hole

Status: fixed.

Found by a sweep of the scenarios with other random numbers.

## How it showed

`UnevenSendersScenariosTest.aNodeThatNobodyUses...`, case 5 with salt 309, marked a whole window. A job paused for 39,002 ms each time, but the group had learnt 38,965 and then saw 39,035.

## Cause

A batch's times were cut off at the node's time. Clocks that are right differ by up to 50 ms, which is more than the two gaps that such a pause may be off by.

## Fix

They are cut off 100 ms later.

## Cost

None known.

## Test

`RosterTest.aJobOwesNothingForANodesClockThatIsALittleBehindItsOwn`.
