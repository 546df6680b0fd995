# A small node's limits add up to more than its heap

Status: partly fixed. Found by reading, by one of those who fixed the budgets, and never seen to end a node.

## Cause

Each user of the heap was bounded, but several have a least size that exceeds their share of 120 MB. By arithmetic, a small publisher with the roles `ingest`, `shard` and `api` could be asked for about 157 MB:

| What | MB |
|---|--:|
| Its groups, with those of a failed neighbour | 47 |
| Batches, requests and connections | 22 |
| The publisher's parts | 21 |
| The history's fold | 20 |
| Queries | 20 |
| The program itself, estimated | 14 |
| One replay | 8 |
| Caches | 5 |

[Filled as far as load could](../../decisions/ingest/memory-budgets.md#all-at-once), such a node held 103 of its 117 MB after a collection. That run had no fold for the history.

## What was tried first

- It now works on one range at a time, and its cache of answers follows the heap. With two unbounded queues mended too, the peak fell from 113 MB.
- A range and the maker of blocks each read eight summaries of up to 4 MiB before they weighed any, which is 64 MiB beyond the table. They now read as many as fit a fold's share: one on a small node, and eight from about 640 MB on.
  A small node so waits for up to eight times as many reads in a row. That was not timed. Both tests of `UnweighedReadsTest` failed without this.
- Queries and the history's fold could borrow from the groups' account. That leaves about 125 MB, and lets a reader delay a takeover. The publisher cannot borrow, since groups free their parts only once it has published. This was not built then.
- A smaller share for the groups would have to be about 7 MB, which is of no use.
- A larger heap would no longer fit the 256 MB that such nodes are given.

## Fix

Replays, scans, the folds of queries, ranges, blocks and the history no longer have memory of their own. They borrow from one account (`Loans`), which they share with the groups. It has what the other shares leave, counted with their true minimums: 50 MB on such a node, of which the groups may take 47.

The groups never wait for a loan, so a reader cannot delay a takeover or have a batch refused. When they grow, the newest loans are recalled. Such work drops what it holds as soon as its thread is free, even if it waits for a read or for a stalled reader.
A range or a period of the history then goes to a larger node, a block waits, and a replay or a query gets 429.

A node with only the role `shard` has 60% for its groups. My first form cut that to 52% to make the sum fit, and `AdmissionTest.aSmallNodeHoldsThreeWindowsOfALightLoad` failed. Its port now gets less instead, since it takes no batches and serves no readers.

## On real nodes

Three storage nodes and three small ones with all their roles shared four cores with the load. There were four groups, windows of 5 s, and 4,000 regions of 120 bytes. 48 senders flooded the groups with new names, and six sent bodies that inflate.
Each small node had 12 readers of ranges, reports, queries and replays, a scraper, and 520 connections with half-sent requests or unread answers.
One node's link was limited to 10 Mbit/s, two small nodes and a storage node were each paused for 4 s, and then a small node was killed and restarted. Each row is one run of about three minutes.

| Build | Most heap after a full collection on each small node, of 117 MB | Latest result |
|---|---|--:|
| Before | 91, 99, 92 | 54 s |
| With loans | 87, 100, 81 | 50 s |
| With loans, across the end of an hour, beside other work on the cores | 109, 100, 101 | 41 s |

No node exited, no result was partial, the results counted as many events as had receipts, and they were on time again after the load. In the last run they fell behind before any fault, and each took over 4 s while catching up.
So these runs show that the node survives and that loans are refused under pressure. They show no lower peak: the old build survived too, and the gain is in the worst case, which load did not reach.

## What remains

These are bounded by the number of regions only, and are in no share: the newest result, a scrape of up to about 10 MB while it is made, and the largest answer that is being read, of up to 16 MB. So is an hour from a larger node, of up to 12.8 MiB, while it is stored.
They could borrow too. But a node whose groups are full would then refuse its results and its metrics, just when they are wanted. And if they recalled loans instead, one token's reader would end another's replay. Neither was built.

The 14 MB for the program are an estimate, and a loan's size is its work's limit, not a measure.

## Cost

- A small node whose groups are flooded refuses most replays and queries: about 60% of them in the second run, and 80% in the third. Before, it refused nearly all replays but few queries. A replay that has begun may be broken off.
- Blocks wait while the groups leave under 10 MB. Until an upgrade is finalized, so does the history while they leave under 20 MB, and a range gets 429.
- A node with only the role `shard` takes a seventh as many client connections, and about 140 if it is small.
- The request for an hour names a level now. It is new in format 10.

## Test

`HeapSharesTest.theLimitsAddUpAtEveryHeapThatANodeStartsWith` now adds the true minimums, for three sets of roles. It replaces a sum for one heap that was expected to fail.
That each user borrows is shown by `BorrowedMemoryTest`, `ReplayTest.aReaderThatStallsGivesItsMemoryToTheGroupsAndIsToldOfTheCut` and `MemoryScenariosTest.aLoanIsRecalledOnceTheGroupsNeedItsMemory`. Scans have no such test.
`HeapSharesTest.theLargestAnswerFitsBesideAllElseThatASmallNodeHolds` is expected to fail.

## A further attempt, for 0.7

Breakdowns, filtered series and large replays [now borrow](../0.7/history/breakdown-ends-small-node.md) for what they decode and send. For the rest we tried a reserved share, taken from the groups and loans of a node with the role `api`.

| Reserved | Left of 49 MB | Outcome |
|---|--:|---|
| 8 MB, for the largest report | 41 | The test that is expected to fail passed, but a result and a scrape still had no share. `BorrowedMemoryTest.aLargerNodeAnswersMeanwhileThoughTheFirstIsSilent` failed. |
| 26 MB, for a scrape and the largest answer | 23 | Three tests of `BorrowedMemoryTest` failed, one for want of any loan for a range. So did `MemoryScenariosTest.aResultOfAnySizeIsPublishedThoughThePublisherCrashes`. |

Both take memory from every small node, for a case that needs thousands of regions and has never been seen. They were undone.
