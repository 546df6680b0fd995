# The history lacked windows if one lost set came back while another was lost

Status: fixed.

The author of [the hour's second check](../../../decisions/history/history-before-expiry.md) noted it by reading.

## How it showed

An hour was stored without its lost windows 0 and 2. They came back, and window 1 was lost. A day later the history lacked 0 and 2 for good, though their summaries were readable until they expired.
The same held one level down: a stored block had a window that was lost later, and was thrown away when another of its windows came back.

## Cause

A summary with a loss was either kept whole or made again whole. Where neither had all of the other's windows, one set was dropped.

## Fix

`PeriodFold` then folds only the windows that the stored summary lacks into it. It does so for hours, and for the blocks of which an hour is made.
A backup within the first day already joined both sets from the single windows. A later one gets the cluster's hour.

## Cost

Such a summary has one more fold, so its bound on ranks is 0.005 wider. Until its windows expire, a rollup still names the set that is lost just then.

## Test

In `EveryHourIsKeptTest`, `windowsThatCameBackWhileOthersOfTheirHourWereLost` and `windowsThatCameBackWhileOthersOfTheirBlockWereLost`. Both failed without the fix.
My first form made a block again from itself, without end, and the second test hung. It was not run on real nodes, where it takes 25 hours.
