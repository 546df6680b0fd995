# One latency recorder for a group, filled from cells

Status: in force. One recorder for a group and region, whose steps come from fine cells. Later: Most values are now [only counted in cells](pinned-and-blind.md).

## The problem

In a profile of 0.3.0 at the reference load, latencies took 44 ns an event: 29 to record and 15 to seal and fold. A group had 256 recorders, one for each shard and region.
Each entry's latencies were first sorted by recorder, to spare the cache, and each buffer of 4,096 was then sorted by value. To keep the seal short, busy regions were also [folded early](../results/the-close.md), on the thread that gives receipts.

The floor is one store and one increment for each value, which is about 3 ns.

## The options

One thread took a window of 16 groups from the recorders to the root's answer. The figures are CPU time, the best of four rounds, with the three designs side by side on a busy machine.
Another run of the last design gave 7.7 ns where this one has 9.7, and 5.9 where it has 11.7, so only large differences count. The first column leaves out its sort by recorder.

| Traffic | For each shard, sorted (0.3.0) | For each group, sorted | For each group, from cells |
|---|---|---|---|
| Reference, 30 M: ns a value; seal, ms | 15.4; 30 | 10.5; 19 | 10.9; 32 |
| Reference, 150 M | 13.1; 48 | 12.2; 22 | 9.7; 30 |
| 1,000 regions | 20.2; 372 | 8.5; 275 | 11.7; 344 |
| Narrow | 13.2; 18 | 10.0; 11 | 10.9; 25 |
| Cliff | 14.6; 22 | 12.8; 18 | 14.7; 33 |
| Mean width of a percentile, reference at 30 M; at 150 M | 0.532%; 0.547% | 0.520%; 0.540% | 0.527%; 0.550% |
| The root at 30 M, KB | 158 | 139 | 133 |

The commit "Let a group's shards share one latency recorder for each region" is the middle design.

**Sharing the recorders** is the larger gain. It deletes the sort by recorder, the early fold and the pool of buffers, and the seal no longer grows with the rate.
We had rejected it once because the shards then have no latency summary of their own. But nothing could use one: a group's shards share a log, and are missing from a result only together.
The price is that the latencies' chain now has 16 leaves and not 256. The library's `ShardRecorder` and `magpie shapes` still summarise single shards.

**Cells** replace the sort of a buffer by two passes, and sort only the values of cells that hold more than the rank error allows. [The proof](../../../summary/proofs-latency.md#the-rank-summary) is short.
The buffer grew to 16,384 values, since with fewer most cells are heavy. A prototype gave the batch the chain's whole error of ε/2. The bound on the chain's size then fails, as it needs slack in each batch, so a batch gets ε/4.

Cells gain far less than the prototype's 11 ns, which compared them with recorders for each shard. By themselves they gain about a fifth at a high rate, and nothing that we could tell at the reference load or on narrow data.
We keep them because a takeover at peak replays at that high rate. Their price is a buffer of 64 KB where it had 16: a library user's recorder for a busy shard of 16 regions takes 1.3 MB, where it took under 0.7.
