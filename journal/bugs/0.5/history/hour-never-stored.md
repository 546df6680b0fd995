# With many regions, an hour was left out of the history for good

Status: fixed.

## How it showed

Found by an outside test of ranges. With 4,000 regions and default heaps, an hour's rollup was complete, with 6,000,000 events. Once its windows had expired, it had none, and all were `not_stored`. Nothing was logged.

## Cause

The publisher folded all of an hour's up to 24 blocks at once, under a limit on memory that was sized for eight. It took the refusal as final, and stored an empty entry.
It did the same when only its own heap was too small.

## Fix

Every fold of ranges now goes in steps, and the history's steps are as small as the heap demands. An hour is never stored empty, and [its windows wait for it](../../../decisions/history/history-before-expiry.md), where the cost is too.
An hour that 0.4.0 stored empty is stored again if its windows are still there.

## Test

`EveryHourIsKeptTest`: `anHourWhosePartsDoNotFitThePublishersMemoryAtOnce`, `anHourThatTheLastReleaseLeftOutIsStoredOnceTheUpgradeIsFinalized`, and the two cases with full disks and a log that is away. All four failed without the fix.

## Review

The first case no longer shows. But a tester who did not write the fix gave the publisher `small = true`. With 4,000 regions that each had a failure, even two parts exceeded its 6 MB, so it warned for ever and stored no hour.
The history's fold may now take 20 MiB on any heap, which is enough for two summaries of a whole entry each. On a heap under 400 MB that exceeds its share, so a node whose other shares are all full at that moment could run out of memory. That was not tried.

An hour that is still too large for the publisher also keeps later hours from being stored, until a node with a larger heap publishes.

That tester's case was run again once, and no longer shows.

In a later check, the first case's script failed once, on cores that it shared with a build and a second cluster. It passed with the cores to itself, and on shared cores with 90 s more before its last step.
That step sets a retention of 3 s, under which there is no history, about 15 s after the hour's end. The likely cause is that the hour was not yet stored by then. The failed run's logs were not kept, so this is not proved.
