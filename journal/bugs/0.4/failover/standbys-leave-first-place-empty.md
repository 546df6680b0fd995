# Just after many claims, the standbys of a log could all leave the first place to another

Status: fixed.

## How it showed

Found by the author, in the simulation, when another fix changed the course of its runs. A node that was cut off from its peers claimed 16 logs. One of them was taken from it after 820 ms instead of 520.
`FailingRecoveryScenariosTest.aNewOwnerThatItsStandbysNeverHeardGetsNoMoreThanTheTimeout` failed in that way for 2 of 40 seeds, and for 8 of 40 with [the other fix](../results/stream-stops-without-quorum.md).

## Cause

Each node computes the line of standbys from its own view, and each claim changes the loads by which the line is chosen. While the news of many claims was still spreading, two standbys each moved from the first place to the second.
The owner then lagged, so the line stood still with nobody first, and the takeover waited one more timeout.

## Fix

In the first timeout of an epoch, a standby only moves forward in the line. Where views differ, two standbys are now first instead of none. That is safe, because only one claim for an epoch can win.

## Cost

If a new owner fails within its first timeout, two standbys may both replay its log, and the log may go to the busier one until placement moves it. Views that differ later in an epoch can still leave the first place empty, which costs one timeout.

## Test

`StandbyTest.theFirstPlaceIsNotGivenUpJustAfterAClaim`.

## Review

A tester who did not write the fix killed or paused one of four real owners, and paused another 0.1 to 0.8 s later, nine times. Every result was complete within 1.9 s, and the results counted exactly the 76,350 events that had receipts.
That shows no harm, but would not have shown one lost timeout, and whether two standbys were ever first was not checked. By reading, the older test in `StandbyTest` is as strict as before.
