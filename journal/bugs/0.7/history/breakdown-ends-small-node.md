# A few readers of one breakdown ended a small node

Status: fixed in 0.7.

An outside test of the guards asked four times at once for 4,096 rows with 32 units each. With units of 128 control characters, one request was enough.

## Cause

A scan's fold was charged for its encoded bytes, about ten for a unit. Decoded, copied into the answer and written as JSON, a unit takes over a kilobyte. Answers from stored views had no charge for these steps either.

## Fix

`DecodedSize` passes over a view's bytes, and adds up what its tallies and its answer will take. The request borrows that before it merges or decodes, and keeps the JSON's size until the answer has been read.
It gets 429 if the node has no room now, and 503 if it could never lend so much. Up to 1 MiB needs no loan, so a full node still answers small questions. A scan's recorder also gets a room, since it was judged only between two reads.

A fixed factor on the encoded bytes would have needed no pass. But it must be about 190 for units, and would refuse ordinary views, whose bytes are mostly cells. Writing the JSON row by row was left out: the decoded rows are most of the memory.

## Cost

Each view is read once more. That was not timed. The sizes for a row and a unit are estimates, and the work does not stop at a recall of its loan.

## Test

`SmallNodeIT`. The test's own script no longer ends the node.
