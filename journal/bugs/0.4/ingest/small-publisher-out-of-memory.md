# One window with many regions ended small publishers

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Eight small nodes took 11.5 million events in 4,096 regions. The publisher ran out of heap on that window, and so did its successors (P63).

## Cause

The publisher could hold 40 MB of parts and fetch a part of 16 MB, on any heap. A small node has 120 MB, of which its groups may take 60%. A fold holds its inputs and its output together,
and a part is copied a few times on its way. Then the root was copied several times more to make a stored summary, which was too large to store anyway.

## Fix

Those two minimums are now at most an eighth and a 32nd of the heap. If the root's histograms alone are too large to store, no summary is made.

## Cost

On a heap under 512 MB, regions give up their rank bounds sooner, and more parts are fetched one at a time. The default heap is not affected.

Histograms are never shrunk, since the bound on a percentile's value rests on them. So 4,096 regions whose latencies fill all 40 octaves with large counts could still exceed an eighth of a small heap.
By an estimate that takes over 100 million such events in one window. It was not tried.

## Test

`GatheringTest.whatARootGathersFitsItsHeapTwiceBesideTheGroups`. Leaving the summary out has no test of its own.

## Review

Someone else read the fix, and checked that the fake owner in `GatheringTest` shrinks and sends a large part as `NodeFold` does. It was not run again on real nodes.
