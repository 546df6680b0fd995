# A rebalance during an outage made the bridge run out of memory

Status: fixed. Found by an outside test of the connectors.

Two bridges of 256 MB waited for a paused node with 384,000 records of 1 KB. When one was stopped, the other ran out of memory, in 2 of 2 runs.

[The budget for records](bridge-outage-fills-heap.md) lets an inherited plan be read whole. But the fetch that brought a plan of one record also brought a megabyte of later ones, and each partition kept those.

While the budget is spent, a partition now keeps only its plan, and seeks back to the record after it. Those records are fetched twice.

The second case of `BeginningTest.allPartitionsTogetherHoldOnlyAPartOfTheHeap` failed without the fix.
