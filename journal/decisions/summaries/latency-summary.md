# The latency summary

Status: in force. None alone: GK and a histogram, intersected.

The proofs are in [summary/proofs-latency.md](../../../summary/proofs-latency.md). This is how we got there.

Figures are for one window of the reference load: 30 million events, 256 shards, 16 regions, with 256 recorders taking
turns on one thread. `LatencyReport` prints them. Times are the best of five on a busy shared machine with Java 17, and moved
by up to a third with its load. Rejected options were measured by editing the code of that moment, so compare within a table only.

## The problem

Every published percentile must lie in its interval, and the interval must be within 1% on any distribution. A node
may hold 4,096 recorders for each open window. Sealing and merging them delays the result.

## Two summaries, not one

Early measurements ruled out each single summary. KLL and REQ hold only with some probability, and REQ missed 10 of 800
answers. t-digest states no bound. Biased GK gave an interval of 1,864% with a cliff at p99. A histogram cannot see inside
a cell, and stayed at 0.56% on narrow data where GK was under 0.01%. Pinning GK's tuples to the histogram's grid was
larger than keeping both. So we keep both, and intersect.

| Kept | ns an event, sealed | KB a shard, mean / hot | Fold, ms | Widest p50 / p99 / p99.9, % |
|---|---|---|---|---|
| Ranks alone | 13.3 | 15.0 / 26.2 | 57 | 2.25 / 1.06 / 1.80 |
| Histogram alone | 11.5 | 8.0 / 11.3 | 27 | 0.74 / 0.77 / 0.75 |
| Both | 15.8 | 22.6 / 37.2 | 86 | 0.74 / 0.70 / 0.71 |

On this smooth load the histogram does nearly all the work, and GK buys only the rank guarantee. It pays on narrow data,
in small regions and in the far tail, where it is exact. The table flatters it: our histogram alone goes through the same
sorted batches, which it does not need. A plain one took 1.8 ns in early measurements.

## A staircase instead of (v, g, Δ)

Textbook tuples describe positions, so ties need care and merging needs cases. We bracket the count of values above x instead.
The whole tail-biased invariant becomes `most ≤ (1 + ε) · least`, merging is adding two step functions, and n drops out of
the loop. No test of a bound has failed on this arithmetic.

## Speed

| Step | Record, ns an event | Seal, ms | Hot shard, KB |
|---|---|---|---|
| First version: batches of 2,048, each turned into a staircase and merged | 21.2 | 130 | 47.2 |
| Jump through the batch by index; sort ints and count both digits in one pass; seal at 2ε/3 | 16.5 | 104 | 40.1 |
| Batches of 4,096; histogram counts coded against a trend | 11.7 | 123 | 37.2 |

Of the middle row's 16.5 ns, appending took 3.7 and sorting 4.5. With `Arrays.sort` the row read 53.4 ns and 284 ms.

| Batch | 512 | 1,024 | 2,048 | **4,096** | 8,192 |
|---|---|---|---|---|---|
| Record, ns | 38.9 | 24.1 | 16.5 | **12.4** | 12.7 |
| Seal, ms | 80 | 87 | 104 | **125** | 165 |
| Heap a shard, KB | 308 | 369 | 344 | **362** | 421 |

We expected small batches to save memory and sealing time. They save little of either: a recorder that never fills its buffer
holds no tuples and no histogram, and a seal must walk the tuples anyway. All 256 shards come to 93 MB for a full window.

The merge loop uses masks instead of branches. One run put a branching loop at 94 ms against 88, so we took the plainer code.
That was a mistake: the loop as we then wrote it took 101-103 ms side by side, nested loops 94-100, and masks 81-83.

**Still slow.** Sealing and folding all 256 shards takes about 210 ms of one core, or 13 ms for each group of 16. `summarize`
leaves the recorder untouched, so a server could run it during the grace period and keep the result if no straggler comes. We have not measured that.

## Bytes

With varints a shard took 51 KB and a hot one 73 KB, against 25 and 40 KB with adaptive Exp-Golomb codes. Most numbers need two
or three bits. Writing the unused part of a step's allowance, instead of its width, saves 2 KB in a hot shard, and
makes a summary that breaks its own error impossible to write down. We aimed at 36 KB for a hot shard and stopped at 37.2.

## Who gets the slack

| Share of ε in the chain / at the seal | Hot shard, KB | Root tuples, 16 chains of 16 |
|---|---|---|
| 1/2, 1/2 (older coding, batches of 2,048) | 47.2 | 1,920 |
| 1/2, 2/3 (the same) | 40.1 | 2,499 |
| **1/2, 2/3** | **37.6** | **2,534** |
| 2/3, 3/4 | 35.8 | 3,045 |

The last row trades 5% of a leaf for 20% of a root, and roughly doubles the proved memory cap. We kept the third.

A merge takes a position ("half the slack is gone after this"), not a share of what is left. Parts differ in what they have left:
a tiny exact group beside a large one would otherwise set the target for both.

## A cap for every order

Greedy compression has no size bound, and the order that breaks it is simple: alternate between a rising low value and a
falling high one. With one chain, ten million such values took 18.4 MB, growing linearly. We weighed three cures.

- **A hard cap that widens ε.** The rank guarantee would then depend on the input, which is the thing we promise it does not.
- **Merge-and-prune levels for all input.** They have a proof, but each level gets only a sliver of ε. By the size formula a batch of 2,048
  pruned at 0.002 keeps about 1,200 tuples, more than a whole ordinary recorder holds. Not built.
- **Levels only on overflow.** Ordinary traffic never leaves the first chain. The same ten million values peak at 532 KB, under a proved 3.6 MB. Chosen.

It has a price. The hostile leaf ships 4,464 tuples at error 0.0167, where the unbounded chain shipped 2,669 at 0.0133. And the cap
still grows slowly with n, as it must.

## Testing

- 20,000 random trees against exact answers: no failure. The ordinary test run does 150.
- Jazzer, before and behind the checksum: 29.6 million inputs in seven minutes, and 11.2 million more on the final code, with no finding.
  The ordinary test run replays its corpus, and every one-bit change and truncation of its seeds.
- PIT: 655 mutants, 620 caught. Its first run showed real gaps in the tests, now closed. The sorter was never given large values with no low bits
  set, so a mutant that skipped the third pass lived. Nothing fed the decoder a code wider than a long. And the caps were checked through a
  `heapBytes` that could have returned zero.

None of the 35 that are left can break a bound:

| Mutants | Where | Why harmless |
|---|---|---|
| 18 | `RankSummary`: `+ START` becomes `- START` | `START` is 0. |
| 4 | `BatchSorter` (two), `BitReader`, `BitWriter`: the choice of path | Both paths give the same result there. |
| 5 | `BitWriter`, `Scratch`, `HistogramRecorder` (three): when to grow or how far to scan, and spilling one value early | They allocate, scan or spill a little more. |
| 1 | `HistogramRecorder`: spill at every batch | The counts are the same. |
| 1 | `BitWriter`: the low half of a long code is not masked | The extra bits are those that the high half writes next. |
| 1 | `LatencyRecorder`: `< 0` becomes `<= 0` | Zero never reaches that check. |
| 2 | `LatencySettings`: refuses ε of exactly 0.001 or 0.5 | It only refuses more. |
| 1 | `RankRecorder`: retires a chain of exactly 4,000 tuples | That still takes nine batches. |
| 1 | `RankRecorder`: counts retired chains downwards | Only divisibility by eight is used. |
| 1 | `toString` | Not arithmetic. |
