# One unreadable result froze the answer in the metrics

Status: fixed.

## How it showed

Found by a tester of the core, by reading, and then shown by a test. If a result between two scrapes was lost or out of reach, `/metrics` kept an older answer, and its counters stood still, for up to 64 windows.

## Cause

`ResultTally` read the results oldest first, and began at the same one again after a failure.

## Fix

It keeps the set of windows that it has not counted, and reads the newest first. A lost result is skipped. One that is out of reach is tried again at the next scrape, and only the counting of older ones waits for it.

## Cost

A result that is not in the node's cache takes a read of its own.

## Test

`AnswerMetricsTest.aResultThatCannotBeReadHoldsUpNoLaterOneAndIsCountedOnceItCan` and `theResultsOnBothSidesOfALostOneAreCounted`.

## Review

A tester who did not write the fix scraped three real nodes before and after a pause of all, twice. The counters rose by exactly the windows and events in between. The handling of an unreadable result was only read, and no fault was found in it.
