# Blocks of over 3 MiB were not stored, although readers needed them

Status: fixed.

## How it showed

Found by a tester of the core, by reading: with very many busy regions, a day's rollup might always get 503. A test showed that such a block is not stored. The 503 follows from the count below, and was not run.

It takes more than the default 1,024 regions, or unusual latencies. For log-normal latencies with a sigma of 1.5, a region's histogram had 1.7 KB after 200,000 events, and 2.8 KB after eight million.

## Cause

A block was dropped above 3 MiB, but eight blocks can be folded up to nearly 4 MiB each. Between those sizes, a reader had to make several levels anew.
If the blocks of 64 windows were that large, a day took 1,080 reads, where 1,024 are allowed.

## Fix

A block may now fill a whole entry, which is 4 MiB. Eight larger ones are refused with 400, as a range with too many regions, which is [a documented limit](../../../../docs/design/architecture.md).
A node still answers 503 if its heap is too small for the fold, or if it needs over ten seconds.

## Cost

Such blocks take room on the disks.

## Test

`RangeMergerTest.aBlockThatCanBeFoldedFurtherIsAlsoStored`.

## Review

A tester who did not write the fix sent real nodes the test's latencies for 3,400 regions, and in a second run for 4,090. The rollup of 64 windows had every event and was the same from every node, also after one disk was wiped and repaired. The sizes of the stored blocks were not measured, and a whole day was not tried.
