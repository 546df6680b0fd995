# A log could wait for nodes that had been called drained

Status: fixed.

Suspected by an outside test of storage, by reading.

## How it showed

On five real bookies, two members of a log were drained, and the writer's next write to the manifest was lost. Both were released and switched off.
The next takeover failed with "waiting for storage node a or b, which must hear of the log's new segment". Nothing was lost.

## Cause

After a roll-over the manifest lists the old members as yet to be told. The write that clears the list was tried once, and a drain counted only the members of segments.

## Fix

The writer repeats that write, and a node on the list counts as holding one segment.

## Cost

A drain waits until the log has a writer that has cleared the list. A writer of 0.4.0 that lost the write does so only at its next roll-over.

## Test

`DrainTest.noTakeoverWaitsForNodesThatWereReleased`, which failed before.
