# A fair rival

Status: in force. Flink on Kafka with three copies, tuned in its favour.

## The problem

Early measurements put Flink on Kafka at 1.14 CPU seconds a million events, but with one broker, no
copies and a few producers. Magpie's figure has three copies, fsync and 6,000 connections. The two
could not be compared, and a weak rival would prove nothing. The results are in
[the measurement of 0.2](../../measurements/flink-beside-0-2.md). The runs below are single ones on five 4-core VMs, and are in
`peer/results/tuning.jsonl`. The first ones had 6-core senders and no huge pages.

## Choices made in the peer's favour

- No shuffle. `keyBy` fell behind in early measurements, so each subtask summarises its own partition.
- A source keeps to one partition, so a batch is one request.
- REQ, not KLL, which cannot place p99.9. The frequent-items sketches have about as many counters as Magpie's shards.
- The hand-written kernel trusts its input, knows a merchant by a hash, and has no bound on its memory.
- Results are sent at least once. A transaction would add a checkpoint's interval to freshness.
- The job manager holds the checkpoints, and never fails.
- Magpie's launcher asks for huge pages, so every process gets them.

## Tuning

| Hand-written job, shared producers, fsync | CPU-s a million | Ack p50 / p99, ms | Bytes an event and copy |
|---|--:|--:|--:|
| LZ4, ten partitions | 1.67 | 31 / 123 | 14.6 |
| No compression | 1.95 | 50 / 497 | 27.9 |
| Zstandard, level 1 | 2.19 | 28 / 58 | 10.3 |
| LZ4, five partitions and subtasks | 1.81 | 31 / 62 | 14.5 |

The first stays, since CPU is the main figure. I had expected no compression to be cheapest. Single runs
cannot separate 1.67 from 1.81.

With 6,000 producers and no fsync, letting followers wait 15 ms for a fuller fetch took the brokers from
6.0 to 5.6 cores, and about tripled the median ack on senders that kept up. It was left out.

| 6,000 producers, fsync | Ack p50 / p99, s |
|---|--:|
| 10 partitions, 8 I/O threads | collapsed: requests timed out and were sent again |
| 60 partitions, 32 threads, stock timeouts | 4.4 / 18.6 |
| 300 partitions, 64 threads, 4 fetchers | 2.0 / 16.3 |
| 60 partitions, 32 threads, 2 fetchers, one request in flight | 1.6 / 13.9 |

The servers had CPU to spare in all four. With `flush.messages=1`, each request is synced by itself under its
partition's lock. Magpie puts all batches of a beat into one entry, and shared producers do the same for Kafka.

## What I got wrong

**I expected the work on events to decide it.** The number of requests does. The same job costs 2.4 s a million
through six producers and 6.8 through 6,000, even though only the first syncs. So both are reported: the
second is what a fleet of 6,000 servers would pay, and the first shows that Magpie's lead lies in the way in,
not in the summaries.

**My senders held the peer back.** Two threads made up the events of 2,000 sources, and had to wake a producer's
thread for each batch. They fell up to 20 s behind, and the DataSketches job seemed unable to keep up. With 16 threads on
8-core machines it does. Those earlier runs rank nothing.

**Five requests in flight**, Kafka's default, made the first fault run with 6,000 producers look terrible: 4% of the
events were in no window. After a leader's failure, some producers sent a batch again that lay 10 to 16 behind
the broker's newest. A broker remembers five, so it answered "out of order" until the delivery timeout of two minutes.
With one in flight, every event was acknowledged and 0.02% came too late. The comparison uses that.

**Hasty detection has a price.** With a 1.5 s session, the loss of the active controller also fenced a healthy broker,
and that result took 11.2 s. I did not search for the best timeout.

## The harness

Every event, with its time, follows from the seed and the plan. So the checker runs afterwards, takes no CPU from
either side, and is the same for both. The price is that it has no receipts: where events came late, it calls a
bound broken only if it is wrong whichever events those were.
