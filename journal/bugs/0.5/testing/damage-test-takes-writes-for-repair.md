# A test took ordinary writes for a repair

Status: fixed. The fault was the test's.

Found by the full CI.

## How it showed

`BadDiskTest.findsAndRepairsDamageWhileItRuns` failed once, after 1.5 s: the node that should have repaired itself could not give entry 1.

## Cause

The test damaged a file once 1.8 of its 2.1 MB were written, and took 0.1 MB of growth as the sign of repair. The rest of the entries, which reach the file in batches, could be that growth.
It must have been here. The first scrub after the start comes at one second, and a repair follows a round later. One attempt to force that order did not fail.

## Fix

The test damages the file only once its index has every entry. Its assertions are the same.
