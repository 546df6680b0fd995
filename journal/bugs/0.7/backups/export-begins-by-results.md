# A first export began with the oldest result, and not with the oldest events

Status: fixed in 0.7. The beginning follows from the events alone.

## How it showed

An outside test of the operator's tools kept events for longer than results. The archive had 100 of 1,000 events, no gap, and exit status 0. After a restore, the export either failed or began among restored windows and never verified.

A tester of the first fix then found two more cases, both after an outage: beside nodes of 0.6.0, and if a group other than the first had been down.

## Cause

`ExportCommand` moved the beginning up to the first window with a result, and otherwise counted the retention by the clock, though events expire by the time served. My first fix asked only one group, and gave up at a node that states no reason.

## Fix

`Beginning` searches every group's replays, from the cluster's own first window on. An archive that exists is not asked about at all. [The decision](../../../decisions/history/archive-from-facts.md) has more.

## Cost

A new archive takes about twenty small requests for each group.

## Test

`FirstExportIT`, and `ExporterTest.aNewArchiveBeginsWhereTheEventsDo` and `aGroupThatWasDownBeginsEarlierThanTheOthers`. None of the four scripts shows its bug any more.
