# Magpie 0.2 beside Flink on Kafka

Status: a measurement. Magpie kept three copies then. [A later one](flink-beside-0-6.md) is of 0.6.

[The peer](../../peer/README.md) is what a team would build instead: Flink 2.2.1 on Kafka 4.4.0, with three
replicas, `min.insync.replicas=2`, `acks=all` and idempotent producers. Both sides got the same 3 million
events a second from 6,000 sources, on the same five 4-core VMs. Every answer was held against the exact truth.

| Median of three alternating runs | Magpie | v0.1.0 | Peer: a record an event, DataSketches | Peer: a record a batch, hand-written | The same through six shared producers |
|---|--:|--:|--:|--:|--:|
| Connections or producers | 6,000 | 6,000 | 6,000 | 6,000 | 6 |
| On disk before the ack | yes | yes | no | no | yes |
| All CPU, seconds a million events | 2.33 | 3.20 | 8.16 | 6.83 | 2.37 |
| Magpie's over that, round by round | | 0.69, 0.71, 0.82 | 0.27, 0.29, 0.31 | 0.32, 0.35, 0.36 | 0.93, 1.01, 1.06 |
| Cores: servers + senders | 4.3 + 2.7 | 6.8 + 2.8 | 10.3 + 14.2 | 8.9 + 11.8 | 5.7 + 1.4 |
| Whole machines' CPU, seconds a million events | 4.5 | 6.3 | 11.2 | 9.8 | 3.8 |
| Ack p50 / p99, ms | 31 / 54 | 22 / 171 | 109 / 369 | 44 / 214 | 127 / 234 |
| Freshness, ms ([clocks differed](#limits)) | 802 | 1,080 | 1,270 | 623 | 672 |
| Stored bytes an event and copy | 6.9 | 28.8 | 26.1 | 21.0 | 14.5 |
| A server's resident memory, MB | 951 | 981 | 2,920 | 3,226 | 2,729 |

With a producer for each source, Magpie takes about a third of the peer's CPU, and Kafka could not
keep up at all with `flush.messages=1`. Without those 6,000 producers, the hand-written job is as cheap as
Magpie or cheaper.

![CPU and freshness](flink-beside-0-2.svg)

## Where the peer is better

- **With few producers.** The hand-written job then ties with Magpie, and without fsync it took
  1.5 to 1.8 s a million against Magpie's 2.2 to 2.5. Even the DataSketches job took only 2.6 to 3.0.
  Those nine runs came half an hour before Magpie's, so the gaps are less sure. A real fleet would
  need relays to share producers, and their cost is not counted.
- **Acks without fsync**, from shared producers: 17 ms at the median, against 31.
- **Freshness when healthy.** The hand-written job was 0.13 to 0.18 s sooner. The clocks explain about 0.13 s.
- **Bounds are no gain over the hand-written job.** It too has an exact top 100 and percentiles within
  0.78%. DataSketches states 1.4% for counts and up to 2.4% for percentiles, and none of its bounds failed.
- It is a general tool. Its job is a few hundred lines, and another question is another few hundred.

## Method

A run starts a fresh cluster, raises the load over 20 s, warms up until 50 s have passed, and measures 20 s.
Each round has a new seed, which all its variants share. Three 8-core VMs send. Each source sends a batch
every 100 ms. CPU is the processes' own, from `/proc`; the senders' includes 0.15 s a million for making up the
events. "Whole machines" adds the kernel's threads and the VMs' network tunnels. Afterwards the
checker makes all events again and counts them exactly.

Each of the peer's servers has a broker and a task manager. The topic has ten partitions, compressed with LZ4,
and a source keeps to one. Each of ten subtasks summarises its own partition, so no event is shuffled.
Windows follow event time, with Magpie's 0.5 s of grace, and checkpoints come every 2 s. Results go to
Kafka at least once, and the first counts. Failures are noticed in 1.5 s by Kafka and 2 s by Flink.
[The journal](../decisions/testing/peer.md) has the tuning. Magpie has its defaults, and both keep events for 40 s.

Magpie is `fda9106`, v0.1.0 is `09e28cc`, and the harness is `ae74854`.

```sh
scripts/peer plan --servers $SERVERS --loaders $LOADERS --warmup 50 --duration 20 --magpie v0.1.0=$OLD/cli/target/lib \
  magpie events-own-nofsync v0.1.0 batches-own-nofsync batches-shared-fsync > plan.json  # then follow and check
scripts/peer tables peer/results/series.jsonl
scripts/peer plot peer/results/{series,shared,faults}.jsonl > journal/measurements/flink-beside-0-2.svg
```

## Every run

In their order. "Storage" is Kafka's brokers, or the whole of Magpie's nodes.

| Variant | Seed | Kept up | CPU-s a million: senders | storage | Flink | all | Ack p50 / p99, ms | Freshness median / worst, ms | Bytes an event and copy | Server MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| magpie | 442695053 | yes | 0.86 | 1.35 | 0.00 | 2.21 | 28 / 46 | 729 / 731 | 6.9 | 1007 |
| events-own-nofsync | 442695053 | yes | 4.80 | 2.23 | 1.21 | 8.25 | 109 / 369 | 1058 / 1215 | 26.1 | 2948 |
| v0.1.0 | 442695053 | yes | 0.94 | 2.25 | 0.00 | 3.20 | 22 / 207 | 1013 / 1078 | 28.8 | 1011 |
| batches-own-nofsync | 442695053 | yes | 3.96 | 2.20 | 0.67 | 6.83 | 40 / 214 | 588 / 607 | 21.0 | 3226 |
| batches-shared-fsync | 442695053 | yes | 0.47 | 1.21 | 0.71 | 2.38 | 127 / 234 | 696 / 743 | 14.5 | 3035 |
| magpie | 18800196 | yes | 0.89 | 1.43 | 0.00 | 2.33 | 31 / 54 | 854 / 892 | 6.9 | 890 |
| events-own-nofsync | 18800196 | yes | 4.71 | 2.20 | 1.25 | 8.16 | 131 / 431 | 1246 / 1324 | 26.2 | 2918 |
| v0.1.0 | 18800196 | yes | 0.96 | 2.31 | 0.00 | 3.27 | 23 / 171 | 1326 / 1416 | 28.8 | 916 |
| batches-own-nofsync | 18800196 | yes | 3.78 | 2.22 | 0.75 | 6.74 | 63 / 281 | 654 / 655 | 21.0 | 3303 |
| batches-shared-fsync | 18800196 | yes | 0.47 | 1.12 | 0.71 | 2.30 | 51 / 204 | 620 / 623 | 14.5 | 2729 |
| magpie | 395255313 | yes | 0.91 | 1.60 | 0.00 | 2.51 | 32 / 66 | 851 / 915 | 6.9 | 951 |
| events-own-nofsync | 395255313 | yes | 4.73 | 2.10 | 1.25 | 8.09 | 109 / 320 | 1375 / 1395 | 26.1 | 2920 |
| v0.1.0 | 395255313 | yes | 0.83 | 2.22 | 0.00 | 3.05 | 19 / 148 | 1054 / 1082 | 28.8 | 981 |
| batches-own-nofsync | 395255313 | yes | 3.93 | 2.24 | 0.77 | 6.94 | 44 / 204 | 594 / 639 | 21.1 | 3185 |
| batches-shared-fsync | 395255313 | yes | 0.47 | 1.10 | 0.80 | 2.37 | 234 / 549 | 894 / 1093 | 14.4 | 2631 |
| batches-own-fsync at a fifth of the size | 369012215 | yes | 2.49 | 5.81 | 2.44 | 10.74 | 350 / 732 | 1205 / 1207 | 18.6 | 2532 |

**Kafka with fsync and 6,000 producers** must sync 60,000 requests a second on its leaders. In four tries, with 10 to
300 partitions and 8 to 64 I/O threads, it never kept up: at best acks took 1.6 s at the median and 14 s at p99.
The last row is that variant with 1,200 sources, 600,000 events a second and 30 partitions, run once.
Fixed costs weigh more at that size. The DataSketches job sends as many requests, and was not tried that way.

The other variants with shared producers, on the same machines just before:

| Variant | Seed | Kept up | CPU-s a million: senders | storage | Flink | all | Ack p50 / p99, ms | Freshness median / worst, ms | Bytes an event and copy | Server MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| batches-shared-nofsync | 192142533 | yes | 0.34 | 0.73 | 0.47 | 1.54 | 16 / 34 | 564 / 569 | 14.6 | 2681 |
| events-shared-fsync | 192142533 | yes | 0.83 | 1.08 | 0.96 | 2.87 | 29 / 73 | 689 / 707 | 20.9 | 2733 |
| events-shared-nofsync | 192142533 | yes | 0.76 | 0.82 | 0.99 | 2.58 | 17 / 35 | 571 / 588 | 20.9 | 2804 |
| batches-shared-nofsync | 386736533 | yes | 0.44 | 0.68 | 0.45 | 1.56 | 17 / 31 | 559 / 563 | 14.6 | 2966 |
| events-shared-fsync | 386736533 | yes | 0.89 | 1.04 | 0.91 | 2.83 | 30 / 113 | 696 / 702 | 21.0 | 2754 |
| events-shared-nofsync | 386736533 | yes | 0.92 | 0.75 | 0.90 | 2.56 | 18 / 34 | 593 / 601 | 21.0 | 2770 |
| batches-shared-nofsync | 475239617 | yes | 0.51 | 0.79 | 0.49 | 1.79 | 18 / 33 | 532 / 533 | 14.5 | 2953 |
| events-shared-fsync | 475239617 | yes | 0.97 | 1.08 | 0.99 | 3.04 | 60 / 176 | 700 / 724 | 20.9 | 2976 |
| events-shared-nofsync | 475239617 | yes | 1.00 | 0.86 | 0.99 | 2.84 | 19 / 79 | 541 / 543 | 20.9 | 2804 |

Errors and widths are the worst seen, as shares of the true value. A window is whole if no event came too late for it.
Claims are counted in the warm-up too.

| Variant | Whole windows | Claims broken | Of the top 100 | Widest count | Its worst error | Widest percentile | Its worst error |
| --- | --- | --- | --- | --- | --- | --- | --- |
| magpie | 6 of 6 | 0 of 3,864 | 100 | 0.00% | 0.00% | 0.78% | 0.22% |
| events-own-nofsync | 5 of 6 | 0 of 3,864 | 100 | 1.38% | 0.00% | 1.73% | 0.37% |
| v0.1.0 | 6 of 6 | 0 of 3,864 | 100 | 0.00% | 0.00% | 0.78% | 0.22% |
| batches-own-nofsync | 6 of 6 | 0 of 3,864 | 100 | 0.00% | 0.00% | 0.78% | 0.34% |
| batches-shared-fsync | 6 of 6 | 0 of 3,864 | 100 | 0.00% | 0.00% | 0.78% | 0.34% |
| batches-shared-nofsync | 6 of 6 | 0 of 3,864 | 100 | 0.00% | 0.00% | 0.78% | 0.38% |
| events-shared-fsync | 6 of 6 | 0 of 3,864 | 100 | 1.37% | 0.00% | 1.79% | 1.07% |
| events-shared-nofsync | 6 of 6 | 0 of 3,864 | 100 | 1.38% | 0.00% | 2.41% | 0.64% |

## Faults

One server failed for 8 s, from about 0.2 s before a window's end; a disk was held to 20 operations a second from a second
earlier. Each figure is the worst freshness until the next fault, 20 to 60 s later. The peer's job manager has no standby, so
its machine was spared on both sides. The first peer run had 6-core senders and no huge pages.

| Freshness, s | Seed | power cut | pause | slow disk | partition |
| --- | --- | --- | --- | --- | --- |
| magpie | 806530845 | 2.5, 1.7 | 3.1, 2.5, 1.4 | 0.8 |  |
| batches-shared-fsync | 896129766 | 2.5, 2.2, 3.5 | 7.6, 5.3, 5.0 | 7.3, 3.2, none | 11.2, 3.7, 3.9 |
| batches-own-nofsync | 50847474 | 3.5, 3.5 | 9.5, 7.8 | 0.8, 0.8 | 0.8, 4.9 |

| Variant | All acknowledged | Not in their own window | In no window | Partial | Rewritten | Claims broken |
| --- | --- | --- | --- | --- | --- | --- |
| magpie | yes | 0.001% | 0 | 0 | 0 | 0 of 4,416 |
| batches-shared-fsync | yes | 0.068% | 773,812 | 0 | 0 | 0 of 7,912 |
| batches-own-nofsync | yes | 0.023% | 190,262 | 0 | 1 | 0 of 5,888 |

- **Magpie's row is incomplete.** It had no partition here, and six faults against the peer's twelve and eight. Its first
  pause lasted 45 s by mistake, and the slow disk fell within it. [Its own fault runs](version-0-2-on-real-machines.md#when-a-machine-fails) have 32 more.
- A power cut is the peer's easy case, because connections are reset. Silence costs it a timeout in Kafka's controller,
  one in Flink, and more in the clients. In the worst case, 11.2 s, the machine was also the active controller, and
  a healthy broker was fenced with it.
- With fsync, a leader on a slow disk stays the leader. "None" means no result in the 6 s that were left of the run.
- The second peer run's first partition came over half a second late, probably after the result.
- Flink drops events that come after their window has closed, where Magpie moves them to the next. Flink also sent
  one window a second time, with another answer, probably because watermarks are not part of a checkpoint.

## Limits

- Each run measures two windows. That is enough for CPU, and says nothing of freshness at p99. Flink's CPU was still
  falling slightly after the warm-up.
- The VMs shared their hosts. The same variant took 1.67 s a million in the first tuning run and 2.37 in the
  series, with other senders. Compare within a round.
- Waking a thread is dear on these VMs, and 6,000 producers on three machines do little else. Of the peer's
  8.16 s, 4.7 are the senders'. On servers alone, Magpie takes 0.42 and 0.48 of the two jobs' CPU.
- The reader's clock was 35 ms ahead of Magpie's voters, and 97 ms behind the fastest sender's, which drives Flink's
  watermarks. So Magpie's freshness reads about 35 ms too high and the peer's about 97 ms too low.
- Memory follows the heaps that were given: 1 GB to a node or a broker, and 1.5 GB to a task manager.
  The peer's was not squeezed, and its largest server also has the job manager. Kafka's page cache is not counted.
- Zstandard stores the peer's shared batches in 10.3 bytes an event, for about a quarter more CPU.
