# Reads of results that a node cannot reach hold up those that it can

Status: fixed.

## How it showed

Found by a tester of [the fix for reads without a quorum](stream-stops-without-quorum.md), on four real nodes. One was cut off from the voters, and the publisher was then restarted, so that node did not know where the later results lay. It served an earlier result from the log at once.
Then ten readers kept asking it for ten later results, each with a timeout of 5 s. In two runs of two, a request for an earlier result now got no answer in 20 s. Without those readers it was answered at once. Nothing was lost or wrong.

## Cause

`ResultFeed.read` lets two reads of the log run at a time, and 128 wait. A read that needs the voters keeps its turn for about 5 s before it fails, and is begun even if its reader has given up. Reads that need only the storage wait in the same line. The line is older than that fix.

## Fix

There are now two lines. A read waits in the first only if the node knows where its result lies without the voters, and one of that segment's storage nodes answers. All other reads wait in the second, where they can hold up only each other.
That also covers results whose storage nodes are all away, which held the line up in the same way.

To let a read find its manifest before it waits for a turn was weighed. That would have left the questions to the voters without a bound.

## Cost

Four reads of the results log can run at once, where two could before. Reads that were already waiting in the first line when their storage nodes went away still take their turns there.

## Test

`NoQuorumReadsTest.readsThatNeedTheVotersHoldNoOtherUp` and `UnreachableResultsTest.theirReadersHoldNoOtherUp` both fail without the fix. In the tester's case on real nodes, the earlier result now came at once.

## Review

A tester who did not write the fix cut a real node without storage off from the only voter, and restarted the publisher. Up to 160 readers then kept asking that node for results that it could not find.
Older results, a range of them and a rollup still came within 0.1 s, with the same bytes as from another node. Results whose storage nodes are all away were not tried. The later change to `UnreachableResultsTest` concerns only its setup.
