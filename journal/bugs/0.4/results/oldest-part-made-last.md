# A new owner made the most overdue part last

Status: fixed.

## How it showed

Found by the author. `FailoverScenariosTest.aPublisherWhoseComputeThreadsHangLosesItsLog` demands results within 8 s. It passed with its own seeds, but [not with two or three of 16](../failover/standbys-compete-with-heirs.md), where a result took up to 8.5 s.
That kept P60, but any change that shifted the seeds could have failed CI.

## Cause

The publisher asks a new owner for several windows at once, and the owner made their parts again in the order in which it came to the requests. Those that had waited for its recovery came about newest first.
One pass over the log makes a window and those that follow it, so this order also took a pass for nearly each window. In one trace, the order was 11, 10, 12, and then 8 and 9.

## Fix

`SealedParts` always takes the oldest window that waits, and begins only after the requests that came together. With 32 seeds, the latest result now takes 5.8 to 7.1 s.

## Cost

None.

## Test

`FailoverScenariosTest.theHeirsOfAPublisherThatHungMakeTheOldestPartsFirst`.

## Review

A tester who did not write the fix read it, and ran three real nodes with windows of 1 s through 56 overlapping faults and repairs. All 179 results were complete and agreed with the replay of 42,055 events. No compute threads were made to hang, and the gain in time was not measured.
