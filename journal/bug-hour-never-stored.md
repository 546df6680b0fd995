# With many regions, an hour was left out of the history for good

Status: fixed.

## How it showed

Found by an outside test of ranges. With 4,000 regions and default heaps, an hour's rollup was complete, with 6,000,000 events. Once its windows had expired, it had none, and all were `not_stored`. Nothing was logged.

## Cause

The publisher folded all of an hour's up to 24 blocks at once, under a limit on memory that was sized for eight. It took the refusal as final, and stored an empty entry.
It did the same when only its own heap was too small.

## Fix

Every fold of ranges now goes in steps, and the history's steps are as small as the heap demands. An hour is never stored empty, and [its windows wait for it](history-before-expiry.md), where the cost is too.
An hour that 0.4.0 stored empty is stored again if its windows are still there.

## Test

`EveryHourIsKeptTest`: `anHourWhosePartsDoNotFitThePublishersMemoryAtOnce`, `anHourThatTheLastReleaseLeftOutIsStoredOnceTheUpgradeIsFinalized`, and the two cases with full disks and a log that is away. All four failed without the fix.
