# The key, and how many shards share a log

Status: partly overturned. The merchant salted by the source; 16 shards to a log. Later: A log for each node is [hardly cheaper](logs-and-groups.md).

## The problem

One merchant brings 20% of the traffic. Hashed by merchant alone, it puts 600,000 events a second
on one shard. Hashed by source alone, every merchant lives in all 256 shards, and the error of a
counter table adds up over all of them. The key also decides how finely a batch is cut up, and a
batch at the reference load has only about 50 events.

## The key

The merchant, salted by the source: with spread d, the source picks one of d rows and the merchant
a column. It needs no state, so a retry reaches the same shard through any node, at any time. That
is what lets the shard itself recognise retries.

A table of hot merchants that are spread while the rest are not would be tighter. It was rejected
without being built: the table would change, and a retry after a change would reach another shard
and count twice, unless every batch carried the version of the table that first routed it.

## A log for each shard, or for a group

Measured later: [the spread](../summaries/spread.md), and [the logs](logs-and-groups.md). At first it was estimated, for 60,000 batches a second of 50 events:

| Unit of log and ownership | Spread | Pieces a second | Sessions kept | Logs to recover if one of five nodes dies |
|---|---|---|---|---|
| Shard | 16 | up to 960,000 | 96,000 | 51 |
| Group of 16 | 16 or 256 | 60,000 | 6,000 | 3 or 4 |
| Group of 16 | 1 | up to 960,000 | 96,000 | 3 or 4 |
| Node | any | 60,000 and up | varies | 1, but it must be split among the survivors |

A piece of three events spends about a third of its bytes on its source, session and region. A log
for each node is cheapest, but a log that outlives its node has to be divided, and moving one shard
means a hand-over protocol between two logs.

The first idea was to make the row the unit. That is right at spread 16 and absurd at spread 1,
where one node would own everything. So the group is its own setting: a run of consecutive shards,
16 of them by default. `--groups 256` is a log for each shard, with no second code path.

## What it costs

- 16 groups spread unevenly over five nodes: 4, 3, 3, 3, 3. A large cluster needs more groups, and
  the number is fixed when the cluster is made.
- A partial result lacks 16 shards at a time.
