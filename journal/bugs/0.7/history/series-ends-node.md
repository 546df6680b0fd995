# One reader of a view's series ended a node

Status: fixed in 0.7.

An outside test of the [fix for breakdowns](breakdown-ends-small-node.md) asked for a series of 60 windows, from a view of 300 regions with 32 units each. A small node ran out of memory. With 1,000 regions and long units, so did one with the default heap.
The same test found that the fix made an idle small node refuse a series of 1 KB for good, which 0.6.0 had answered.

## Causes

A series kept every point's rows until the last was read, with their amounts, though it shows none. Its loan covered the largest point, and not their sum.

That loan also stayed at its largest while the next point was read. The read needs a loan too, and the two did not fit together.

## Fix

Each point is made at once, without amounts, and what is kept of it adds to the loan. Between two points the loan shrinks to that. A scanned series charges for its points too: four of them over 1,000 regions had also ended a small node.

## Cost

None was measured. Points that take over half of what a node can lend get 503, which on a small node is about 19,000 regions in all.

## Tests

`SmallNodeIT.aSeriesOfAViewWithManyUnitsFitsIt`, and `AnswerRoomTest`.
