# A rollup got 410 if its window expired while it was read

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation's seed 71020222, at commit 15be9cd1, a rollup of one window was refused with "the result has expired". A rollup must name what has expired among what it lacks, and is never refused for that.

## Cause

Which windows of a range are kept was decided once, before anything was read. A result that expired after that gave 410, and a summary that was trimmed after that gave 503.

## Fix

If a question fails, and windows of its range have expired since it began, it is asked once more about what is left.

## Cost

Such an answer takes up to twice as long.

## Test

`RetentionScenariosTest.aRollupWhoseWindowExpiresMeanwhileSaysSoAndIsNotRefused`.

## Review

Someone else ran its scenario with ranges of two to four windows at the oldest edge, and none was refused. By reading, the second try can still fail if yet another window expires during it.
