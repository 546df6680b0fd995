# Without a quorum of voters, a result of over 3 MiB stops the stream

Status: fixed.

## How it showed

Found by a tester of [the fix for reads without a quorum](../../0.4/results/stream-stops-without-quorum.md), on three real nodes. One window had 4,090 regions with long names, and as many again after the list had been replaced, so its result had 4.3 MB. The voters' ports were cut before it was published.
In two runs of two, only the publisher served it. The other nodes answered 503, and their streams stood still before it. With the quorum all nodes served it, and so they did a result of 2.2 MB without the quorum. Nothing was lost or wrong.

## Cause

Such a result lies in the `overflow` log. The news of a result carries the mark of the results log alone, so `Overflow.read` must ask the voters whether its manifest is right.

## Fix

Once the overflow log has an entry, the news of each result carries the publisher's mark of that log too. A node then knows how far its manifest holds, and reads that manifest again whenever the mark names a new segment. A storage node reads all manifests anyway.

## The first such result

A node without the role `storage` had never read the manifest if the cluster's very first such result came while the quorum was away. In 0.4.0 it answered 503 for that result, and for later ones of that size, until the quorum was back.

To send the mark from the start mends that too, and its test passed. But every node then reads one more manifest, which changes the course of every simulation, and one seed of `OverloadScenariosTest.aStruggleOfMostMachinesMovesEachOfTheirLogsOnce` then had a result after 6.3 s, where 6 s are allowed.
That scenario went over its limit on 5 of 40 seeds with the change, and on 3 of 40 without it. That had [a cause of its own](../../0.4/storage/roll-over-doubles-stall.md), which is now fixed.
The change was then made again, and every named scenario passed. But seed 1462 of the 2,000 random runs failed, for [a reason that has nothing to do with large results](../../0.4/windows/late-sender-passes-for-punctual.md) and that could not be fixed before the release. So the change was undone.

After that release it was made a third time, and stays. Every node now reads the overflow log's manifest once for each publisher.

## Cost

The answers to `Follow` and to the two confirmations have a map of marks in place of one mark. In a cluster that has had such a result, every node reads the overflow log's manifest once for each new segment.

## Test

In `NoQuorumReadsTest`, `everyNodeDoesIfItIsNotTheFirstSuchResult` and `everyNodeThatStoresDoesEvenThen` fail without the fix. `everyNodeReadsAResultThatIsTooLargeForItsEntry` has the first such result, and had been expected to fail.
In the tester's case, all three real nodes now served the result of 4.3 MB without a quorum.

## Review

A tester who did not write the fix had results of 3.6 MB published on five real nodes. One came while the only voter was down, after a change of the publisher. Three storage nodes and one without storage all served the same bytes.
The first such result was not tried. Its test does and demands what it did before.
