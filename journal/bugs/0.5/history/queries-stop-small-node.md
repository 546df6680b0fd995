# Many queries at once could stop a small node

Status: fixed. Found by [filling all budgets at once](../../../decisions/ingest/memory-budgets.md#all-at-once).

A small node with the roles `ingest` and `api` ran 16 queries over 1,000 regions, beside three large owners. Its heap was full after about 25 s. A dump had 61 MB of parts that waited for a thread.

A part was charged only once it was decoded. Until then each query could have one waiting from every group, at the size that its scanner's heap allows, and the threads pause around each window's end.

## Fix

Waiting parts now have a budget as large as that of the folds. One that finds no room is dropped, and its group is scanned again 100 ms later. A refusal in its place would have failed even a lone query whose parts come together.

## Cost

Some scans are done twice under pressure. In the same run the node now lives, with at most 74 MB after a collection.

## Test

`PartFoldTest`.
