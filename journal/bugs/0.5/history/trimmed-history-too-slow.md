# After the retention was raised, long rollups got 503

Status: fixed.

## How it showed

Seen once by an outside test of the operator's tools. A cluster had trimmed 60 days of history, and then got a `results_retention` of 30 days. Two of three nodes said that a rollup over those days took too long to fold.

## Cause

A reader who found a period trimmed tried its children, down to each hour. That is more reads than a question may take.

## Fix

A period's children lie before it in the log, so they are trimmed too. It now counts as `not_stored` whole, unless some of its windows are still kept. It costs nothing.

## Test

`LongRangesTest.aLongRangeOverTrimmedHistoryIsAnsweredAfterTheRetentionWasRaised`, which failed with that message without the fix. The run on real nodes was not repeated.
