# Telling a retry from a new batch, at any age

Status: in force. Forgetting leaves a bound behind, and each batch has a digest.

## The problem

Version 0.2 could get this wrong in both directions.

- It forgot a session after 15 minutes and the retention, and then took a retry for a new batch. A Java client that was cut off for
  16.5 minutes, with a retention of 30 s, had one batch counted in two results.
- It took any batch under a used number for a retry. Running the README's example twice gave a receipt for events that were never saved.

## Options for old retries

| Option | Why not |
|---|---|
| The client gives a batch up after some minutes | It can be suspended between the check and the send, a proxy can hold the batch, and a monotonic clock stops during a suspend. |
| The client uses timed sessions | They allow one batch at a time, and trust the sender's clock to be within 15 minutes. |
| Never forget a session | Memory is then unbounded. |
| Refuse all batches whose events are old | It refuses every backlog and every sender with a slow clock, which are redated today. |
| **Forgetting always leaves a bound behind** | Chosen. |

Every batch has a time that is the same in all its tries. The Java client stamps it with the cluster's time from the node's greeting, a timed session
has its sequence, and any other batch has the time of its latest event. A session records the newest such time that it has saved. When it expires it
leaves a tombstone with its highest sequence. When a tombstone is dropped, the group raises one time, `forgottenBelowMs`, above that session's newest.
A new session copies that time, and refuses any batch that was made before it.

So the proof uses no clock: a forgotten batch carries a time that the group itself recorded and now refuses. Clocks only decide how many new batches are refused
needlessly. To keep that number low, a session expires only when its newest time is 15 minutes behind the oldest open window, and a stamp over a day ahead is refused.

The tombstones are there for senders without stamps. With the time alone, any backlog older than the last expired session would get 409. With them, that
begins only after 4,096 sessions of a group have expired. A Bloom filter would hold more sessions, but it fills up for good. [The API](../../../docs/reference/retries.md) says what remains.

The Kafka bridge already used timed sessions. OpenTelemetry exports keep their limit of six minutes. Refusing older spans would close that gap, but it would
drop every Collector's backlog, and a Collector that batches spans anew defeats any name that we can give them.

## Options for other events

The node that receives a batch computes a 32-bit digest of its events while it checks them. The digest goes to the groups and into the log, so no owner or replay computes it again.

These figures are thread CPU time for parsing the reference traffic in batches of 50 events, as medians of 400 passes in each of three runs. The machine was
heavily overloaded, so only the differences within a row mean much.

| Digest | Without, ns an event | With |
|---|---|---|
| Each name hashed by komihash | 41.1, 34.4, 39.5 | 50.1, 43.0, 51.4 |
| A 64-bit product and a shift for each word | 35.2, 33.5, 33.4 | 38.6, 38.4, 40.0 |
| **A folded 128-bit product for each word** | 34.7, 31.2, 32.4 | 43.6, 38.5, 38.3 |

The cheapest one failed `BatchTest`: differences in the high bits of two words cancelled. With the chosen one, seven sets of 2^20 batches that differ in
regular ways had 100 to 141 collisions each, where a random function has 128.

With digests and stamps the compressed columns grew from 6.97 to 7.12 bytes an event. A checkpoint of the reference load stays under 55 bytes a session, because the
Java client says which batches are settled. A sender over HTTP does not, so its session grows to 1,024 digests, or 6 KB.

Where a row of shards spans several groups, other events can reach a group for which the first batch had none.

| Option | Why not |
|---|---|
| Accept that | The other events get a receipt or 409, depending on their merchants. |
| One group of the row also hears of every batch | They always get 409, but some of them are saved. |
| That group is asked first | Every batch waits for two appends in a row. |
| **Every group of the row gets a piece, even without events** | Chosen. A batch of 50 events reaches most of them anyway. A small batch now needs them all to be up. |

A busy source now gives work to every group of its row. One scenario in `OverloadScenariosTest` needs a single overloaded group that moves
eight times. With four groups in a row there were only three moves, so it now has one group in a row. Its limit on relieving a stuck owner holds in both layouts.

The Kafka bridge relied on the old behaviour, because compaction can remove records between two tries. It now says so in each batch, with `may_differ`, and its plans in Kafka make sure that one number means one range of offsets.

## A wrong guess

We meant to give each token its own names for sessions. But a client reads its token again when it reconnects, so a retry after a rotation would have counted twice.
Tokens are kept apart by source names instead.
