# With `--since now`, a bridge that took over could skip records

Status: fixed.

## How it showed

Found by a tester of the clients, with a real broker. A partition was added while a bridge ran, and got 100 records before a second bridge started. Those were neither saved nor counted as set aside (P81).
The same happened to the records of a bridge that was restarted before it had first reached the cluster.

## Cause

"Now" was the start of each process, and held for any partition without a committed offset. The time at which the group began was stored nowhere. A running bridge learns of a new partition only after minutes, so a later one could get it first.
And since [plans are numbered by the cluster's time](bridge-skip-discards-all.md), a bridge committed nothing until it knew that time, not even where it began.

## Fix

Each mark holds the time at which the group began. A partition without an offset begins at the earliest time that any mark or the bridge's own option names. A mark without a plan needs no number, so it is committed whether or not the cluster answers.

To begin every later partition at its start would need no new field. But if a first bridge died before it had committed one of the original partitions, that partition's whole history would be read.

## Cost

The mark has a new field, `beginning`, which [also holds the number of partitions](bridge-added-partition-old-timestamps.md). Earlier marks are read as before, and get the time of the next bridge that opens them. With `--since`, a bridge reads all of the group's offsets at each rebalance.
A later `--since` no longer skips anything in a group that has begun, even in a partition whose offset was deleted. A bridge that ends before it has joined the group has not begun it.

## Test

Three tests of `BeginningTest` failed before the fix, and the fourth checks that no history is read. The tester's two cases now save 120 of 120 and 110 of 110 records, where they saved 20 and 10.

## Review

A tester who did not write the fix ran it with a real broker and real nodes. Every record was saved after partitions were added while no bridge ran, after a first bridge that never reached the cluster, and when an older and a newer build took turns in one group.
But an added partition still began by the producers' timestamps. Where those were older than the group's beginning, 100 of 120 records were skipped without being counted, in two runs of two. With fresh timestamps all were saved.
