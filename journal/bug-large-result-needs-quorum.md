# Without a quorum of voters, a result of over 3 MiB stops the stream

Status: fixed.

## How it showed

Found by a tester of [the fix for reads without a quorum](bug-stream-stops-without-quorum.md), on three real nodes. One window had 4,090 regions with long names, and as many again after the list had been replaced, so its result had 4.3 MB. The voters' ports were cut before it was published.
In two runs of two, only the publisher served it. The other nodes answered 503, and their streams stood still before it. With the quorum all nodes served it, and so they did a result of 2.2 MB without the quorum. Nothing was lost or wrong.

## Cause

Such a result lies in the `overflow` log. The news of a result carries the mark of the results log alone, so `Overflow.read` must ask the voters whether its manifest is right.

## Fix

The news of a result now carries the publisher's marks of both logs. Every node so learns the overflow log's manifest while the voters are there, and knows how far that holds when they are not.

## Cost

The answers to `Follow` and to the two confirmations have a map of marks in place of one mark. Every node reads the overflow log's manifest once for each new segment.

## Test

`NoQuorumReadsTest.everyNodeReadsAResultThatIsTooLargeForItsEntry` failed before the fix.
