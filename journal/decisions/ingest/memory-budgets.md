# The budgets of a node

Status: in force. Most have a budget. The sum fits a small node since [readers borrow from the groups](../../bugs/open/small-limits-exceed-heap.md).

## The problem

Small nodes exited [behind a slow link](../../bugs/0.5/ingest/slow-link-stops-small-node.md) and [when senders hung up](../../bugs/0.5/ingest/hang-ups-stop-small-node.md). The heap had [its shares](heap-shares.md), but direct memory had none, and queues between two budgets had none either.

## What holds memory

[The limits](../../../docs/reference/limits.md#memory) list the shares. These had no bound, or one for each connection only:

| What | Where | Now bounded by | On a small node |
|---|---|---|--:|
| Requests and replies that wait for a socket, relayed ones included | direct | `FrameBudget` | 12 MB |
| Messages that are arriving | direct | another, through `FrameGatherer` | 12 MB |
| Entries that wait for a storage node | direct | `DirectShares.entries`, for each such node | 6 MB |
| Answers of reads that wait for a thread | direct | `DirectShares.reads` | 6 MB |
| Input after a hang-up | direct | `Connection.MAX_BACKLOG_BYTES`, and then `HeldBytes` | 2.4 MB |
| [Parts of queries that wait for a thread](../../bugs/0.5/history/queries-stop-small-node.md) | heap | `QueryMemory` | 4 MB |
| [Finished reads with a silent holder](../../bugs/0.5/storage/paused-storage-keeps-reads.md) | heap | no longer kept | |

With the port's unread answers and the free 4 KB of each connection, the direct memory adds up to 44 of 48 MB. Each budget can be exceeded by its last item, and the pools keep some unused room, so that is no proof.
A failed allocation for a message or an entry therefore fails only that request. One for compressing would still stop the node.
Two things have no sum: entries for several slow storage nodes that share no logs, and a storage node's answers to slow readers. Storage nodes are never small. The heap's sum [did not fit a small node with all its roles](../../bugs/open/small-limits-exceed-heap.md) until readers had to borrow.

## Choices

| Question | Choice |
|---|---|
| Encode a request only when its socket has room? | No. It would move the work to the event loops, and callers could no longer change what they have sent. |
| A fixed part for each link? | No. With 1,000 peers it would be smaller than a message. A link may hold as much as is free. |
| One budget for all sizes? | No. Large messages would keep out the pings, and cause takeovers. Frames of up to 4 KB have a quarter. |
| Stop reading when an arriving frame has no room? | No. Each waiting connection keeps a read of 64 KB, a hang-up is read to its end regardless, and the asker gives up after two silent seconds. Closing is quicker and keeps nothing. |
| Refuse readers when the JVM says that the heap is full? | Not built. The figure is known only after a full collection, and work that has begun grows on. |

## All at once

Three storage nodes and the small nodes shared three cores. Each small node got 30 binary senders with batches of 0.2 and 1.9 MB, long new names and 1,000 regions; 24 large, compressed or stalled JSON bodies; 480 half-sent heads;
16 readers of ranges, reports, queries and replays; and 25 that never read. After 50 s one node's link was limited to 10 Mbit/s, and then two small nodes and a storage node were each paused for 4 s. Each row is one run of about 200 s, without TLS.

| Small nodes | Build | Heap after a collection, of 117 MB | Direct, of 48 MB | Resident |
|---|---|--:|--:|--:|
| Three with `ingest`, `shard` and `api`, and four groups | links and hang-ups mended | 113 | 47 | 288 |
| | queries, reads and ranges too | 103 | 26 | 268 |
| One with `ingest` and `api`, and 16 queries | links and hang-ups mended | exited | 22 | |
| | queries, reads and ranges too | 74 | 31 | 266 |
| The same with four queries, and 4,000 regions of 128 bytes | the same, before [the scrape's fix](../../bugs/0.5/results/scrape-triples-page.md) | 112 | 34 | 273 |

In the second row, 248 MB of the resident memory were anonymous; the rest is mapped files. Results came up to 11 s late, one was partial while the link was slow and a storage node paused, and all were on time again 20 s after the load.
The first row took heap dumps, which paused the nodes further. Reading the code had found neither of the two bugs on the heap. The dumps did.
