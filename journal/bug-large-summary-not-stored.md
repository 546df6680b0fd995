# A summary of over 3 MiB was not stored

Status: fixed, up to a size that depends on the heap.

## How it showed

A review of the limits found it. With thousands of regions, a window had its result, but every rollup listed it as `not_stored`. An hour over 4 MiB was left out of the history in the same way.

## Cause

A summary had to fit one entry of a log. Besides, a summary that fitted its own log but not the result's entry was dropped whenever that log took over 50 ms.

## Fix

Large summaries of windows, blocks and periods are [stored in chunks](history-before-expiry.md), where the cost is too. A result waits for a summary that it cannot carry itself.

A node handles a summary of up to 1% of its heap, within 4 and 12.8 MiB, since it must be able to fold two. 4,096 regions with the longest names, and latencies in every bucket from 1 ms to eleven days, took five chunks of 1 MiB.
A publisher whose heap is too small for a window's summary still leaves it out, and rollups say so.

## Test

`MemoryScenariosTest.aSummaryThatIsTooLargeForAnEntryIsInRollupsThoughThePublisherCrashes` and `EveryHourIsKeptTest.anHourThatIsTooLargeForAnEntryUntilItExpires`. Both failed without the fix.

Both first passed for the wrong reason, since their summaries were just under the limits. They now also assert that chunks were written.
