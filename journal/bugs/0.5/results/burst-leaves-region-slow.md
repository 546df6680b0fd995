# After one burst of fast requests, ordinary traffic was listed as slow

Status: fixed. Found by an outside test of what readers get.

A region had 500 requests in each of 90 windows, and once 10,000 fast ones besides. All 24 later windows listed `region_slow`, though they were as before. It would have lasted for six hours.

## Cause

A window with four times the events replaced a small region's usual p99. That is meant for the p99 of few events, which errs low, but it also applied when the new one was lower.
In a larger region the burst took the average over by its weight. The share of failures had that fault too, and gave a false `region_failing`.

## Fix

Only a higher p99 replaces a settled one. In both averages, a window that is over a third lower counts for at most two usual ones.

The first version capped every window, at twice the usual count. A tester found that a job raises that count sevenfold in four windows, so that twelve still halved the p99. The cap now comes from the weights in the average itself.

We did not cap a fall of the p99 as a rise is capped. A slow warm-up would then hide changes for long.

## Cost

After lasting growth with faster requests, the averages follow more slowly. By arithmetic, a job of over about 25 windows still halves the usual p99, as any lasting traffic must.

## Tests

`BaselineTest.ordinaryTrafficIsNoChangeAfterABurstOfFastRequests` failed in all four cases before, as did `ordinaryFailuresAreNoChangeAfterABurstWithoutAny`.
On real nodes, none of the 24 windows now lists a change. `OrdinaryTrafficTest` then named nobody and showed no change with the seeds 0 to 9,999.
