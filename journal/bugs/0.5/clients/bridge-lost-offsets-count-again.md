# The bridge counted records again once its offsets were gone

Status: fixed. Found by a review of the known bugs.

## How it showed

A bridge knew its place only from its group's offsets in Kafka. If those were lost, or expired after a week without a bridge, it began as a new group does. It then counted records twice, or with `--since now` skipped the unread ones.
[Beside a stale broker](../../0.4/clients/bridge-stale-topic-id.md#what-remains), it could read a deleted topic again in the same way.

## Options

| Option | Finding |
|---|---|
| Keep each partition's offset in the cluster | The bridge could go on by itself. But a group's log forgets a sender after a day, and the metadata cannot take a write for each batch. |
| Keep a file beside the bridge | Bridges have no state, and often no lasting disk. |
| Demand an option for a group's first start | It would stay in the service's command line. |
| Let the cluster remember only that a partition was begun | Chosen. |

## Fix

A partition that begins without an offset gets a random name in its mark. Before its first batch, the bridge sends that to `POST /v1/feeds`, with the group and the topic's id. The cluster keeps the first name in its metadata. A bridge with another name stops, and asks for a reset.
An offset that an operator has set, or that 0.4.0 committed, is believed. Such a partition is noted too, so that a later loss shows.

At first only partitions were noted. A check of the fix showed that those which had never had a record were then fed before the bridge stopped, and the advised reset doubled 40 of 80 records. So the topic is noted too, under the name in its first partition's mark.
The same check saw a node refuse a third of 256 claims that came at once. They now go one at a time.

## Cost

A new group's first batch needs a quorum of voters. Whoever deletes a group on purpose must reset its offsets, or take another name. The metadata holds up to 32,768 notes of about 80 bytes, and the token with the most makes room.

## Offsets that go back

Kafka can also lose only its latest commits, as in an unclean election. The older mark looked right, and its records were sent again under new numbers.

Each batch follows the commit that names it, so the cluster never has a later sequence than a true mark. A bridge that inherits a mark now asks `POST /v1/sessions` how far the session has come, and leaves the mark unchanged until it knows.
If the cluster is further, the bridge commits the same mark once more, since a paused bridge may have been replaced. It then stops, and names the offset and the time of the last batch. So does each later start, until the offset is reset.
It cannot go on by itself, because the cluster knows no offsets. The cost is one request for each partition at each rebalance, which needs the owners of the source's groups.

## What remains

An operator's reset is an order, and is obeyed also where it reads records again. The cluster cannot speak for a session that it has forgotten altogether.
A cluster of 0.4.0, or a proxy that hides the routes, can answer neither question, and the second needs format 10. The bridge then warns.

## Test

`DeliveryTest.aNewBridgeDoesNotReadAgainAfterTheOffsetsWereLost` replaces an expected failure that had no cluster. `KafkaBridgeIT.aNewGroupSkipsItsHistoryAndReadsAnAddedPartitionAtOnce` deletes a group in a real broker. It had asserted that the next bridge reads the records again. `FeedsTest` has the bound.
`DeliveryTest.aBridgeStopsIfKafkaHasGoneBackToAnOlderMark` failed before. `KafkaBridgeIT.aBridgeStopsAtOffsetsThatHaveGoneBackUntilTheyAreReset` puts an older mark back in a real broker.
