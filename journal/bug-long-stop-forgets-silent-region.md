# After a stop of over six hours, a region that stays away is not listed as silent

Status: open.

## How it showed

Found by an outside test of the core. All nodes were down for seven hours, and one busy region did not come back. Whole results had no `region_silent`. After five hours they had it.

## Cause

`Baseline.observe` and `ChangeList.judge` measure the six hours after which a change is the new normal by window numbers. So the windows of the stop count, although they are cut short and teach nothing.

## Fix

None was tried yet. Only whole windows should count. The stored baseline would need that count for each region and each change.

## Test

`BaselineTest.aRegionThatDoesNotComeBackAfterALongStopIsSilent`, which is expected to fail.
