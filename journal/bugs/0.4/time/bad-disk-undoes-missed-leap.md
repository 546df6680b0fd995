# One bad disk undid a leap that another voter had missed

Status: fixed.

## How it showed

Found by a tester of [the fix for a voter that misses a leap](cut-off-voter-undoes-leap.md), on real nodes. All clocks were twenty minutes fast, one voter was cut off, and the operator ran `leap`.
The other two crashed, and one of them came back with an empty or an old folder. The clocks still showed the new time, yet all nodes went back to the old one, and no result came (P58, P59). It showed in all three runs.

## Cause

The voter that remembered the leap counted both others as denying it, and so followed them without a look at the clocks. But one of the two had only lost its memory.

## Fix

A voter that starts, and whose later time most voters deny, now keeps it if the clocks of all voters that answer agree and have reached it. It begins a new timeline, and the others follow.
No single fault can move the time that way, since it takes both a memory and all clocks.

The tester suggested counting only voters that keep the time as denying. That is not enough: the one with the bad disk takes the old time at once, and may well start first.

## Cost

If a voter wrongly remembers a later time, and all clocks are wrongly that far ahead as it starts, the time leaps without the usual five minutes of warning. So does a leap that had failed after one voter noted it.
If the clocks were put right, or do not all agree, the leap was still lost. [A later fix](last-witness-drops-leap.md) has narrowed that.

## Test

`MissedLeapScenariosTest.aVoterThatMissedALeapDoesNotTakeTheTimeBackIfAnotherHasLostItsMemory` and `aVoterThatMissedALeapDoesNotTakeTheTimeBackIfAnothersMemoryIsOld` fail without the fix. `oneVotersMemoryIsNoLeap` and `oneVotersMemoryIsNoLeapBesideOnlyMostClocks` check that less than that moves nothing.

## Review

A tester who did not write the fix read it, and ran the case that first showed the bug on real nodes, once with an empty folder and once with an old one. The leap was kept. Nothing else was tried.

## Review

A tester who did not write the fix repeated the case on three real nodes, once with the erased voter starting 20 s before the other, and once 20 s after it. The leap was kept, and results came.
The tester also looked for a leap that nobody had asked for, with all clocks twenty minutes fast. Voters crashed singly and in pairs, were stopped, paused and erased, and one that was cut off was told to leap. The time stayed right after all eight steps.
Five voters and the cases under "Cost" were not run. Nothing was found.
