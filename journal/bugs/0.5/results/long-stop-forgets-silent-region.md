# After a stop of over six hours, a region that stayed away was not listed as silent

Status: fixed. Found by an outside test of the core.

## How it showed

All nodes were down for seven hours, and one busy region did not come back. Whole results had no `region_silent`. After five hours they had it.

## Cause

The six hours after which a change is the new normal were measured by window numbers. So the windows of the stop counted, although they are cut short and teach nothing.
The same arithmetic ended every change that had begun before the stop, and cost a region that came back a little late its `slow_us`.

## Fix

The baseline notes where a spell of windows that are not whole begins. The next whole window takes the spell's length off each change's age and each region's silence.

The first idea was to count the whole windows of each change. Then the baseline's bytes would differ in every window of an idle cluster, for six hours, and each entry would store 4 KB where it now has a pointer.
Noting the spells changes the bytes twice in an outage.

The new numbers follow the old bytes. 0.4.0 does not read that far, so it needs no new format. If a publisher of 0.4.0 takes a turn, it drops them, and earlier stops count again for the changes that are open.

## Cost

A byte for each change, and one more stored baseline at the start of an outage. A cluster whose windows are never whole accepts no change.

## Tests

`BaselineTest.aRegionThatDoesNotComeBackAfterALongStopIsSilent` and `aStopDoesNotCountTowardsTheSixHours` failed before.
The first had skipped the stop's windows, which no publisher does, and which `aChangeIsTheNewNormalAfterSixHours` uses for whole ones. It now gives the first and the last of them.
