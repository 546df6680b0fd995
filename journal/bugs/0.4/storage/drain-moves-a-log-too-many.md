# Draining several nodes at once could move one log more than it had to

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`ElasticScenariosTest.halvingAndDoublingMoveOnlyWhatTheyMustAndMakeNoWindowPartial` failed in its seventh repetition once the detector's
changes had given it another story. It also fails in three of 60 seeds at `d1b29dd`.

## Cause

Two owners that planned at different moments chose the same taker. A taker checks an ordinary offer against its own plan, but took an urgent
one unseen.

## Fix

It now declines a draining owner's offer if its own plan gives the log to another node that is ready. The owner plans again. All of 120
seeds pass. Declining offers on nodes that are themselves draining, our first guess, changed nothing.

## Cost

A drain may take one more result's time. The offers of a node that shuts down are taken as before.

## Test

The scenario above.

## Review

A second engineer only read the fix, and found nothing. An offer is declined only while the two plans differ, and never that of a node that shuts down.
