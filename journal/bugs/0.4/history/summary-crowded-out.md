# A summary was dropped because its result was large too

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading. A window could be `not_stored` in every range, although the disks had room and its summary was under 3 MiB (P48).

## Cause

When the log of summaries is slow, a summary goes into its result's entry. If the two were too large for one entry, the summary was left out.

## Fix

If they have over 3 MiB together, the result goes into the overflow log, so the summary always fits.

## Cost

Such a result waits for one more write.

## Test

`OverflowTest.aSummaryThatWaitsInItsResultsEntryIsNotCrowdedOut`.

## Review

Someone else read the fix. An entry now holds at most 3 MiB of result and summary together, so the check that was taken out is not needed.
