# Small sources crowded out one that provably failed

Status: fixed.

## How it showed

Found by an outside test of the findings. A server failed 250 of 1,000 requests, four times its share. Forty small ones failed 12 of 24 each. No result named any source.

## Cause

Each group and merge kept the 32 sources with the highest rate. The publisher then also demanded that luck be ruled out, which depends on the count. The small sources took all places, and failed that test.

## Fix

A source is dropped only for 32 others that beat it in both rate and count. At three times the share, 47 bad events always rule out luck, so higher counts are taken as equal.
A part can now hold up to 1,216 sources of each kind in place of 32, but only if rates fall as counts rise.

## Test

`BaselineTest.smallSourcesWithHigherRatesDoNotCrowdOutOneThatProvablyFails`, which failed without the fix.

What first showed the bug was run again on real processes, once, and no longer shows it.
