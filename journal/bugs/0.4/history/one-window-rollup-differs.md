# A rollup of one window differed from its result

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With 400 regions of widely spread latencies, a result gave exact percentiles, and the rollup of that one window gave wider intervals. Both were true, but they should be the same (P47).

## Cause

A summary of over 1 MiB is stored without its ranks, and the rollup was made from that.

## Fix

If the summary of a single window lacks ranks, the rollup takes its regions from the published result.

## Cost

Such a rollup reads the result too.

## Test

`RollupScenariosTest.aRangeOfOneWindowSaysWhatItsResultDoesThoughItsSummaryIsStoredWithoutRanks`.

## Review

Someone else read the fix. A summary never outlives its result, so the result is there to be read.
