# After one burst of fast requests, ordinary traffic was listed as slow

Status: fixed. Found by an outside test of what readers get.

A region had 500 requests in each of 90 windows, and once 10,000 fast ones besides. All 24 later windows listed `region_slow`, though they were as before. It would have lasted for six hours.

## Cause

A window with four times the events replaced a small region's usual p99. That is meant for the p99 of few events, which errs low, but it also applied when the new one was lower.
In a larger region the burst took the average over by its weight. The share of failures had that fault too, and gave a false `region_failing`.

## Fix

Only a higher p99 replaces a settled one. In both averages a window counts for at most two usual ones.

We did not cap a fall of the p99 as a rise is capped. A slow warm-up would then hide changes for long.

## Cost

After lasting growth, both averages follow the new traffic over some ten windows instead of at once. A job that runs for many minutes still becomes the usual.

## Tests

`BaselineTest.ordinaryTrafficIsNoChangeAfterABurstOfFastRequests` failed in all four cases before, as did `ordinaryFailuresAreNoChangeAfterABurstWithoutAny`.
On real nodes, none of the 24 windows now lists a change. `OrdinaryTrafficTest` then named nobody and showed no change with the seeds 0 to 9,999.
