# A range called windows expired that were kept

Status: fixed. Found by an outside test of the answers, in 18 of 300 ranges after a forced expiry.

## Cause

A range that began in the history and ended in the hour of the oldest kept summary lost that whole hour. `WindowRuns` could describe only one run of kept windows,
and this range has two: the whole hours, and the kept end of the last one.

## Fix

The run may now have one hole. An empty summary stands for it in the fold, which demands consecutive parts, and the answer lists just the hole as `expired`.

The commands widened an end only if its own window had expired, so `rollup --from -48h --to -24.5h` still had the hole. They now widen it if any window of its hour has.
`rollup --last 400d` exited with 2, since widening took it over the limit. Its start now moves to the next hour, as the one before is no longer kept.

## Tests

`LongRangesTest.noWindowThatIsKeptIsCalledExpired` failed before. `RangeOptionsTest` has the commands. One of its cases had asserted the end that was not widened.
