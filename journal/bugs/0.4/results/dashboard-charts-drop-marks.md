# Some of the dashboard's charts lack the marks of delayed and redated windows

Status: fixed.

## How it showed

Found by a tester of the clients. The traffic chart marked 3 redated and 9 delayed windows. The chart of a merchant outside the top 100 marked none, and the traffic chart marked no delay once it was drawn in steps.
[The guide](../../../../docs/guide/dashboard.md) promises a mark in every chart.

## Cause

A delay was looked up by a point's `window`, which only the points that are whole results have. The points of `/v1/merchants` also say nothing of redated events.

## Fix

A chart's point is now delayed if any window in its range was. A merchant's points take their share of redated events from the traffic chart's points for the same ranges.

## Cost

Drawing a chart looks each of its windows up in a map.

## Test

`DashboardModulesIT.theChartOfAnUnlistedMerchantHasTheMarksOfWindowsAndOfSteps` counts the marks that the canvas paints, and fails without the fix. The tester's case was run again, and all the charts had their marks.
