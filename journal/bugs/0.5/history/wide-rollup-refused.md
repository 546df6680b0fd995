# A rollup of 4,096 regions is refused, although 20,000 are allowed

Status: fixed.

## How it showed

Found by a tester who followed another's lead. Real nodes took 72 million events in 4,096 regions, with latencies from 10 µs to 1,000 s. A rollup of 514 windows then got 400, "too many regions", in two runs of two.
With narrower latencies, 639 windows were answered, for 1,024 regions and for 4,096. No answer was wrong.

## Cause

`Archive.make` folds the eight parts of a block at once, and `RangeMerger` refuses parts that weigh over 64 MiB together. That depends on the size of the regions' histograms, where [the documented limit](../../../../docs/reference/api.md) counts only regions.

## Fix

None was tried. By reading, folding the parts in two halves would only move the limit: the block that comes of it is [too large to be stored](../../0.4/history/large-blocks-not-stored.md), so a longer range would get 503.
To reach 20,000 such regions, a block must be stored and folded in pieces. Until then, ask for shorter ranges.

That was done later, for [the history's sake](../../../decisions/history/history-before-expiry.md): a block is now folded in steps, and stored in chunks if it is over 4 MiB. The run with 72 million events was not repeated.

## Test

`RangeMergerTest.aBlockOfFarFewerRegionsThanTheLimitCanBeMade`, which was expected to fail until then, and `EveryHourIsKeptTest.aBlockThatCanBeFoldedFurtherIsAlsoStored`.
