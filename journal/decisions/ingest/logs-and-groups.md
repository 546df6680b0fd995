# A log for each shard, for each node, or for 16 shards

Status: in force. 16: no dearer than 4, and quicker to take over.

## The problem

[The first design](key-and-groups.md) chose 16 logs of 16 shards from an estimate. The number is a setting, so
all three could be run: 256 logs, 16, and one for each of four nodes. [The table](../../measurements/trade-off-runs.md#logs) has
the runs.

## What they showed

- **A log for each shard** took 5.1 to 7.1 server cores where shared logs took 1.5 to 1.8. Spread 1 cuts batches
  just as finely and took 3.0 on a like machine, so about a third of the extra cost is the pieces, and the rest is the logs: 256 appends on
  every beat. That left the 8-core machine no slack. One healthy run in three had a partial window as it started, and
  two of three kill runs had six or seven, with receipts a minute late. No checked answer was wrong, but 12 windows of the
  overloaded runs could not be checked.
- **A log for each node** costs the same as 16 when all is well. After a kill, one survivor must replay the whole
  of the dead node's log, and then carries twice its share. The worst freshness was 2.3 to 2.8 s, against 1.7 to 2.0 s.

## The choice

16 logs. They cost no more than 4, and a dead node's logs are replayed by several survivors at once. A larger
cluster needs more, since no more nodes than logs can own shards. Raise the spread with them, so that a row stays within one group.

## Wrong guess

The first design said that a log for each node is the cheapest. It is, by a few percent at most: the groups of a
node append on one beat, so they already share their fsyncs.

## What failed

The first kill series was thrown away. The machines gave out ports from 16,384 up to outgoing connections, and
those took the ports of the killed node before it was back. The series was run again in a network namespace with the
usual range.
