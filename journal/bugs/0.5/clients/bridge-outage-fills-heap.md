# While the cluster was away, the bridge filled its heap and exited

Status: fixed. Found by an outside test of 0.4.0's public interfaces.

## How it showed

The only node was paused for about 25 s, while 64 partitions got 384,000 records of 1 KB. A bridge with a heap of 256 MB ran out of memory, in 2 of 2 runs.

## Cause

Each partition's buffer had a limit, and their sum had none. Only keys and values were counted.

## Fix

All partitions share a budget of an eighth of the heap. It counts the batches under way too, with headers and 200 bytes for each record's objects. Once it is spent, all partitions are paused. The rest of the heap is for the events and requests that are made of the records, and for Kafka's client.
That client keeps one answer of each broker, so `fetch.max.bytes` is now an eighth of the budget, up to its usual 50 MiB.

A share for each partition was not built: one fetch brings up to 1 MiB of a partition, which is more than its share among hundreds.

## Cost

A small heap holds fewer batches at once, so it may catch up more slowly. That was not measured.

## What remains

These come from reading, and were not tried. An inherited plan is read whole whatever the budget, since only sending it frees its memory. So a bridge that inherits the plans of many others, or of a much larger one, can still run out.
One poll takes up to 5,000 records, however large they are once uncompressed.

## Test

`BeginningTest.allPartitionsTogetherHoldOnlyAPartOfTheHeap`. Without the budget it took all that it was offered, half of the heap. In the first case, run again, the bridge ran on and all 384,000 records counted.
