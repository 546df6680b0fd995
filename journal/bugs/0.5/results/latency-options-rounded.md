# `--min-latency` and `--under` were rounded to whole milliseconds

Status: fixed.

## How it showed

Found by an outside test of queries. `query --min-latency 1.5ms` counted 334 requests where 501 were right, and `rollup --under 0.4ms` gave 0..0 for 133.

## Cause

Both parsed a duration in milliseconds, which rounds, and multiplied by 1,000.

## Fix

They parse microseconds, exactly. It costs nothing.

`slow.REGION` in a node's file is still rounded. Each result states the limit that it used as `slow_us`, so its counts are true.

## Test

`LatencyOptionsTest`, which failed without the fix.

What first showed the bug was run again on real processes, once, and no longer shows it.
