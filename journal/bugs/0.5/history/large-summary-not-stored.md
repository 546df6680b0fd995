# A summary of over 3 MiB was not stored

Status: fixed.

## How it showed

A review of the limits found it. With thousands of regions, a window had its result, but every rollup listed it as `not_stored`. An hour over 4 MiB was left out of the history in the same way.

## Cause

A summary had to fit one entry of a log. Besides, a summary that fitted its own log but not the result's entry was dropped whenever that log took over 50 ms.

## Fix

Large summaries of windows, blocks and periods are [stored in chunks](../../../decisions/history/history-before-expiry.md), where the cost is too. A result waits for a summary that it cannot carry itself.

A node reads a summary of up to 1% of its heap, within 4 and 12.8 MiB, since it must be able to fold two. 4,096 regions with the longest names, and latencies in every bucket from 1 ms to eleven days, took five chunks of 1 MiB.
At first a publisher also left out a window's summary that it could not read. Now every publisher stores up to 12.8 MiB, and [a larger node](../../open/small-node-refuses-heavy-range.md) reads it.
To make that fit, a summary of over 1 MiB is measured before it is written, so no buffer grows, and it is not decoded a second time. By reading, that takes about three copies beside the root, where it took six.

## Cost

Such a summary is encoded twice. If no node has the heap to read it, ranges that include it get 503, and the history waits for such a node, with a warning.
No node reads a summary of over 12.8 MiB, so that is still left out, and rollups say so. It is over twice the largest that was made of 4,096 regions.

## Test

`MemoryScenariosTest.aSummaryThatIsTooLargeForAnEntryIsInRollupsThoughThePublisherCrashes` and `EveryHourIsKeptTest.anHourThatIsTooLargeForAnEntryUntilItExpires`. Both failed without the fix.

`MemoryScenariosTest.aSmallPublisherStoresALargeSummaryAndEveryNodeAnswersFromIt` has a publisher that reads only 4 MiB. No real node with `small = true` was tried.

The first two at first passed for the wrong reason, since their summaries were just under the limits. They now also assert that chunks were written.
