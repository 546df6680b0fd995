# The dashboard called the counts of a partial result exact

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

With 80 of 256 shards missing, the table of merchants still said "exact" beside each count whose bounds met (P54).

## Cause

Only the tile above the table knew about missing shards. The table and the detail panel looked at the two bounds alone.

## Fix

Bounds that meet are called exact only if the answer is complete. Otherwise, and in the charts' tooltips, the page says "±0 as included".

## Cost

A tooltip no longer says "exact" even for a complete window.

## Test

`DashboardIT.aPartialWindowIsNotCalledExact` now reads the table too.

## Review

Someone else read every place where the page says "exact". No count of a partial answer is called so. The tile for percentiles can say it, above the words "for the included events only".
