# Three allowed batches ended small nodes

Status: fixed in 0.7.

An outside test of the guards sent three batches of 50,000 events and 1.7 MB, each event with its own eight labels. Nodes with 120 MB ran out of memory. So did one that served two replays of such batches.

## Cause

Parsing made sixteen strings of each tuple, 45 MB for the batch, before anything had charged for it: at the port, at an owner for a forwarded batch, and in every reader of the log.
A replay also made all batches of an entry at once, with the list's tuples spelt out in each, on a loan of 8 MB.

## Fix

Tuples and units are checked in place, and [stay in the batch's bytes](../../../decisions/ingest/labels-as-bytes.md). The check that a batch would fit as rows now counts, and makes no rows.
A message to an owner is filled by what its batches take once parsed. A replay makes one batch at a time, and borrows for a large one first.

## Cost

The decision has the times. A replay of large batches on a full small node waits for its loan for 5 s, and is then broken off.

## Tests

`OwnTuplesTest.parsingTakesNoMemoryForTuplesOrUnits`, `ReplaysTest.theBatchesOfOneEntryAreMadeOneByOneAndEachAfterItsMemoryIsGranted`, and `SmallNodeIT`, which asks each route four times at once.
