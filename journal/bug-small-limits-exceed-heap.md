# A small node's limits add up to more than its heap

Status: open. Known from reading, and never seen to end a node.

Each user of the heap is bounded, but several have a least size that exceeds their share of 120 MB. By arithmetic, a small publisher with the roles `ingest`, `shard` and `api` can be asked for about 157 MB:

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

[Filled as far as load could](memory-budgets.md#all-at-once), such a node held 103 of its 117 MB after a collection. That run had no fold for the history.

Two answers are bounded by the number of regions only, and have no share while they are made: a scrape of about 10 MB, and a series of up to 16 MB. They concern any small node with the role `api`.

## What was tried

- It now works on one range at a time, and its cache of answers follows the heap. With two unbounded queues mended too, the peak fell from 113 MB.
- A range and the maker of blocks each read eight summaries of up to 4 MiB before they weighed any, which is 64 MiB beyond the table. They now read as many as fit a fold's share: one on a small node, and eight from about 640 MB on.
  A small node so waits for up to eight times as many reads in a row. That was not timed. Both tests of `UnweighedReadsTest` failed without this.
- Queries and the history's fold could borrow from the groups' account. That leaves about 125 MB, and lets a reader delay a takeover. The publisher cannot borrow, since groups free their parts only once it has published. This was not built.
- A smaller share for the groups would have to be about 7 MB, which is of no use.
- A larger heap would no longer fit the 256 MB that such nodes are given.

What would do it is to fold a large summary in pieces, and to keep the publisher off small nodes where there are others.

## Test

`HeapSharesTest.theLimitsOfASmallNodeWithAllItsRolesFitItsHeap` is expected to fail.
