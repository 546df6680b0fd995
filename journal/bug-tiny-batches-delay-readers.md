# A flood of tiny batches delays results on their way to readers

Status: open.

## How it showed

One token sent 350,000 batches of one event a second, on 300 connections to three nodes that had just started. Results reached a stream up to 9 s late, and 36 s late on an overloaded machine, although the publisher called none of them late (P60, P87).

## Cause

An event loop reads every socket that is ready, and takes all their batches, before it runs any other task. A connection may bring hundreds at a time, so one turn grows with the number of connections.
A result needs several turns on the same loops: from the publisher to the reader's node, and from there to the reader. The test shows this mechanism. That it accounts for the whole delay is likely, but was not measured.

## Fix

None yet. Two ways were thought through, and neither was tried.

- Let input wait for a later turn once a loop has worked for some milliseconds. That input has been read already, and counts as held. So an ordinary overload would close honest connections where it now slows them down.
- Read only a little from such a connection in each turn. With TLS, one record still brings hundreds of batches at once.

`--max-rate` does not prevent it, since a refused batch takes its place in the turn too.

## Cost

None.

## Test

`BinaryTest.aFloodOfTinyBatchesLetsOtherWorkIn`, which is expected to fail.
