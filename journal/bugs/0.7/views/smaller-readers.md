# A node with a smaller heap gave wider answers from views, or none

Status: fixed in 0.7. One half came with the new bounds on memory, and was never released.

An outside test of the new views asked a node with the roles `ingest` and `api`, and its default 512 MB. Of a label's 1,000 rows only 332 were exact, where a larger node and 0.6.0 had all. Beside twelve views with 32 units in each row, it answered 503 for a view of ten rows, for a single label and for `/v1/summary`.

## Cause

A reader merged all labels of the built-in view within 2% of its heap. It refused any entry that was larger than it could have stored itself, although it wanted only a small view of it. And a question about one label also read every declared view that has that key.

## Fix

A reader's room is 8% of its heap, which is ample from 512 MB on, and it merges only the label that was asked for. It borrows memory for a larger entry, one at a time, and keeps only the views that it wants. The built-in view answers alone if it is whole and exact.

## Cost

A read borrows up to 96 MB on the default heap, where it was 68. A `small` node still answers 503 to `/v1/summary` for an entry of over 5 MB.

## Tests

`ViewLimitsTest.oneLabelOfManyStaysExactInAMergeWithRoomOnlyForIt` and `ViewLagScenariosTest.wideViewsTravelInSlicesAndASmallerNodeReadsANarrowOneBesideThem`.
