# A small step of the clocks could restart the wait for a leap minutes later

Status: fixed.

## How it showed

Found by the fixer of ingest, in the simulation, once a change there had shifted the random choices of seed 1209. All clocks stepped by one second during the five minutes before an unaided leap.
Two voters began their wait again at once, and the third did so 92 s later. The leap needs all of them, so it came that much too late (P59).

## Cause

Each poll's clock was compared with the first of the wait. After a step of about the tolerance, an error of measurement could carry it over the limit at any later time.

## Fix

Each poll is compared with the one before, so a step restarts the wait at once or never. The one who found the bug suggested this.

## Cost

Clocks that all creep together, by under a second between two polls, now count as agreeing, and the time leaps to them after five minutes. Before, it never did.

## Test

`LeapScenariosTest.theMinutesDoNotBeginAgainWhenTheClocksCreep` fails without the fix. `theMinutesBeginAgainWhenTheClocksMoveAgain` checks that a larger step still restarts the wait.

## Review

A tester who did not write the fix only read it, and found no fault. No unaided leap was run on real nodes.
