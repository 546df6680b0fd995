# `regions open` reset every token's count of regions

Status: fixed.

Found by an outside test of the operator's tools.

## How it showed

A token that may register five regions had done so. After `regions open --limit 10`, which retired nothing, it registered five more, and another token got 400 for its first. That happened in 2 of 2 runs.

## Cause

Replacing the list forgot who had registered each region, also for those that stayed.

## Fix

Regions that stay keep their token. It costs nothing but those names' room in the list. Counts that were reset earlier do not come back.

## Test

`RegionRegistrantsTest` fails without the fix.
