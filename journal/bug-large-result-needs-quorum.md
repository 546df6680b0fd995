# Without a quorum of voters, a result of over 3 MiB stops the stream

Status: fixed.

## How it showed

Found by a tester of [the fix for reads without a quorum](bug-stream-stops-without-quorum.md), on three real nodes. One window had 4,090 regions with long names, and as many again after the list had been replaced, so its result had 4.3 MB. The voters' ports were cut before it was published.
In two runs of two, only the publisher served it. The other nodes answered 503, and their streams stood still before it. With the quorum all nodes served it, and so they did a result of 2.2 MB without the quorum. Nothing was lost or wrong.

## Cause

Such a result lies in the `overflow` log. The news of a result carries the mark of the results log alone, so `Overflow.read` must ask the voters whether its manifest is right.

## Fix

The news of each result carries the publisher's mark of the overflow log too. A node then knows how far its manifest holds, and reads that manifest again whenever the mark names a new segment.

At first the mark was sent only once that log had an entry, which left nodes without storage unable to read a cluster's first such result.
The whole fix changed the course of every simulation, and one scenario then failed for [a reason of its own](bug-roll-over-doubles-stall.md), which had to be mended first.

## Cost

The answers to `Follow` and to the two confirmations have a map of marks in place of one mark. Every node reads the overflow log's manifest once for each new segment.

## Test

In `NoQuorumReadsTest`, `everyNodeReadsAResultThatIsTooLargeForItsEntry`, `everyNodeDoesIfItIsNotTheFirstSuchResult` and `everyNodeThatStoresDoesEvenThen` fail without the fix.
In the tester's case, all three real nodes served the result of 4.3 MB without a quorum, already with the first form of the fix.

## Review

A tester who did not write the fix had results of 3.6 MB published on five real nodes. One came while the only voter was down, after a change of the publisher. Three storage nodes and one without storage all served the same bytes.
That was the first form of the fix. Nobody has tried a cluster's first such result on real nodes without storage.
