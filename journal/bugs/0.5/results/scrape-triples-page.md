# A scrape with thousands of regions took a quarter of a small node's heap

Status: fixed. Found by [filling all budgets at once](../../../decisions/ingest/memory-budgets.md#all-at-once).

With 4,000 regions of 128 bytes, `/metrics` has over 10 MB. It was written into a buffer that doubled up to 16 MB, and then copied. A small node held 112 of its 117 MB at such a moment, but did not exit.

The page is now written twice: once to count its bytes, and once into an array of that size. That doubles the time for formatting, which was not measured. The run was not repeated.

`PageMemoryTest` saw 44 MB allocated for a page of 10 MB, and now under 15.
