# Fewer bytes and fewer wake-ups

Status: partly overturned. Zstandard, a 20 ms beat, and sockets in rounds. Later: Entries are now [by columns](columns.md), on [one slower beat](beat-and-warm-up.md).

This was the first round. [columns.md](columns.md) and [beat-and-warm-up.md](beat-and-warm-up.md) follow it.

## The problem

On five 4-core VMs, v0.1.0 needed 4.8 server cores for the reference load, and stored 28 bytes for
each event and copy. Of a node's CPU, 26% went to client and peer sockets (half in the kernel), 19%
to the group loops, and about 35% to the log: journal, fsync, flush and their sockets. So moving
events cost three times as much as summarising them.

A flight recording, which sees Java code only (1 M/s, a busy machine, 1,274 samples), had 42% in the
group loops, 19% in folding and 14% in the API's sockets. The top method was `KeyStore.link`, at
17%. No collection was caused by a humongous allocation. The copies that I suspected were minor:
`Arrays.copyOf` had 1%. I left them.

## What was built

- **Compressed entries.** An entry of 1 KB or more is packed with Zstandard at level 1, if that
  makes it smaller. Its head stays plain, so a search unpacks nothing. Old entries are still read,
  but v0.1.0 cannot read new ones, so the two must not share a cluster.
- **A common beat.** A busy group appends every 20 ms instead of 10, and all groups of a node do so
  at the same moment. An idle group still appends at once.
- **Sockets in rounds.** A busy event loop with nothing to do sleeps until its 2 ms are over.

| On 50 KB entries | Bytes an event | Pack, ns | Unpack, ns |
|---|---|---|---|
| LZ4 | 14.8 | 59 | 13 |
| Zstandard -1 | 13.5 | 78 | 30 |
| Zstandard 1 | 10.5 | 103 | 48 |

## Results

Five nodes and the load on one 32-core machine, old and new in turn, with new seeds. Every answer
was right. The runs are short and the compiler is still at work, so compare the columns with each
other, not with the VMs.

    MAGPIE_JAVA_OPTS=-Xmx10g MAGPIE_NODE_JAVA_OPTS=-XX:ActiveProcessorCount=4 \
      ./magpie bench --nodes 5 --warmup 30s --duration 20s

| | Before | All three |
|---|---|---|
| Server cores | 9.27, 8.17, 7.64 | 6.08, 5.88, 5.73 |
| Stored bytes an event and copy | 28.6, 28.5, 28.6 | 10.5, 10.5, 10.5 |
| Ack p50, ms | 12, 12, 11 | 21, 19, 18 |
| Ack p99, ms | 38, 42, 31 | 35, 32, 35 |
| Worst freshness, ms | 688, 658, 625 | 608, 619, 617 |
| A node's peak memory, MB | 1744, 962, 905 | 965, 876, 987 |
| `--mode kill`, 20 s warm-up, two kills a run: worst freshness, ms | 2768, 2389, 2337 | 2130, 2147, 2417 |
| … ack p99, ms | 716, 130, 164 | 484, 76, 446 |
| … longest ack, ms | 1853, 1086, 1121 | 1629, 1577, 1510 |

That is 28% less CPU and 63% fewer bytes, for 7 ms more at the median. After a kill, the longest
wait for a receipt may be 0.4 s longer; six kills a side cannot settle that.

**The CPU gain needs the beat.** With the other two alone (b7379bc), bytes fell to 10.9, but cores
were 9.24, 7.58 and 8.08, against 9.52 and 8.14 before; a third old run timed out. The host was
short of CPU during that run and the first figure of each side. This shows no clear gain, and I had
expected one. The rounds have not been shown to help on their own.

## Again, after the later fixes

v0.1.0 (09e28cc) and 6b25610 in turn on a quiet 32-core machine, at the reference load, with new
seeds. These are all six runs, in their order.

    ./magpie bench --nodes 5 --warmup 30s --duration 30s --retention 30s

| Version | Seed | Server cores | Client cores | Stored bytes an event, all copies | Ack p50 / p99, ms | Worst freshness, ms | Peak MB, node / load | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| v0.1.0 | 871258637 | 9.31 | 4.03 | not reported | 12 / 108 | 620 | 1723 / 6545 | ok |
| 6b25610 | 637998951 | 6.48 | 3.47 | 31.5 | 18 / 36 | 617 | 1046 / 2952 | ok |
| v0.1.0 | 375805704 | 8.20 | 3.76 | 87.2 | 12 / 52 | 659 | 910 / 3033 | ok |
| 6b25610 | 324076031 | 6.33 | 3.44 | 31.7 | 19 / 36 | 624 | 936 / 3642 | ok |
| v0.1.0 | 720605783 | 8.47 | 3.98 | 85.8 | 12 / 67 | 632 | 878 / 3128 | ok |
| 6b25610 | 974228378 | 5.91 | 3.15 | 32.0 | 19 / 37 | 621 | 965 / 2827 | ok |

At the median, servers use 25% less CPU and clients 14% less, and 63% fewer bytes are stored. The
median ack is 7 ms slower, and p99 is 31 ms faster. Freshness and memory show no clear change. All 36
windows were complete and right, and no event was lost. The first window of each warm-up, which is
not measured, took 1.0 to 1.2 s before and about 1.0 s now.

The machine is virtual, and its CPUs waited longer for the host in the old runs (7.9, 2.3 and 6.1 s
in all) than in the new (1.1, 1.4 and 0.5 s). That may have raised the old figures, p99 above all.
Each run measures only three windows, and every node sees all 32 cores.

## What failed

To save time I first ran twelve trials, two at a time on one machine, from a commit with a property
for each choice (1468cf4 is its rebased form). That overloaded it: in eight, acks took seconds at
p99, so they rank nothing. These, one run each with a 25 ms beat and rounds, are hints at best:

| | Server cores | Bytes an event and copy | Ack p50, ms | Peak MB |
|---|---|---|---|---|
| No compression | 6.37 | 28.1 | 31 | 1250 |
| Level 1 (still catching up) | 5.78 | 9.8 | 199 | 1263 |
| Level -1 | 5.79 | 13.0 | 25 | 1080 |
| Level 1, journal waits 4 ms | 6.32 | 10.4 | 31 | 983 |
| Level 1, parallel collector | 5.97 | 10.1 | 29 | 1819 |

Nothing there beat level 1, the journal's 1 ms or G1, so they stay. I took 20 ms rather than 25 to
leave room below the 100 ms allowed for acks. The cold start on two cores was not measured.

Two tests noticed the change. The simulation's model decodes entries by itself, and had to learn the
new format. And on the beat, one planted bug was caught as a lack of progress before it broke the
promise that its test names. The beat was taken out for that (b7379bc), to return with a test that
searches the seeds for the named promise.

## Traps

- While Zstandard works on a Java array, Java 17 cannot collect garbage. So it gets direct memory.
- A read is bounded in packed bytes, so a scan also bounds what it unpacks in one step.
- A loop that sleeps with sockets ready would accept only a few connections a round, just when
  clients fail over. So it polls before it sleeps.
