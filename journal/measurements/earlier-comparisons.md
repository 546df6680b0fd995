# The summaries beside other libraries, at `644caa0`

Status: a measurement. 68 ns an event, where DataSketches took 98 to 198.

These figures stood in [the comparison](../../docs/benchmarks/comparison.md) and [the error bounds](../../docs/design/error-bounds.md) until 0.4.0, when the runs were repeated.
The errors of the counts came out the same. GK summaries had become smaller, most of all in deep trees: a balanced tree had 2.8 times the tuples of a chain, and now has 2.5 times.
Counts and latencies together now took 83 ns an event, not 68. That run had one shared core instead of two of its own, and the cause was not traced.

## Speed

JMH records what one node sees in a window of the reference load: 1.9 million events for 16 shards and 16 regions.
The time includes making the summaries and turning them into bytes.

`scripts/compare speed 11` at `644caa0`: five rounds, on two cores of their own in a busy machine.
A share is the ratio of the medians. Single rounds vary widely, so read the ranges too.

| Counts and latencies together, ns an event | Median | Range | Magpie's share | At most half? |
|---|--:|--:|--:|---|
| Magpie | 68 | 61 to 91 | | |
| ItemsSketch with as many keys (8,192 slots) + KLL | 198 | 184 to 224 | 0.34 | yes |
| A small ItemsSketch (1,024 slots) + KLL | 153 | 147 to 176 | 0.44 | yes |
| The first, given ready Strings | 110 | 98 to 140 | 0.62 | **no** |
| The small one, given ready Strings | 98 | 92 to 148 | 0.69 | **no** |

The aim was at most half of DataSketches' cost. It is met when names arrive as bytes, as they do from a network or a log. It is
missed, at either size, when the sketch is handed one shared String for each merchant, with its hash already computed.

| Latencies alone, ns an event | Median | Range |
|---|--:|--:|
| HdrHistogram | 19 | 17 to 27 |
| Magpie | 24 | 22 to 26 |
| DDSketch | 30 | 28 to 31 |
| KLL | 56 | 53 to 74 |
| REQ | 74 | 72 to 144 |
| t-digest | 122 | 116 to 133 |

## Accuracy and size

`scripts/compare accuracy 11` at `644caa0`, on a busy machine: ten windows of the reference load, each of 30 million events in 256 shards, against exact answers. Bytes are each
library's smallest form, averaged over shards. A fold's time is the fastest of the ten. KLL and REQ flip coins of their own, so their rows
change from run to run.

**The top 100**, in events, through the same 16-ary tree. The 100th count is about 19,000. ItemsSketch holds as many
keys as Magpie's table, and ships them all; a smaller one would ship less and err more.

| counts | Widest interval | Largest error | Proved exact | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|
| Magpie | 0 | 0 | 1000 of 1000 | 18.6 | 84 |
| ItemsSketch (8,192 slots) | 1,574 | 1,468 | 0 of 1000 | 142.2 | 218 |

**Percentiles**: p50, p99 and p99.9 of 16 regions, as a share of the true value, with the shards folded in a chain. First
the reference load, which is log-normal with a Pareto tail. KLL's interval at p99.9 reaches the maximum.

| reference | Interval %, mean | worst | Error %, mean | worst | Truth outside | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Magpie | 0.51 | 0.78 | 0.020 | 0.19 | 0 of 480 | 20.1 | 91 |
| KLL (k = 200) | 57,951 | 2,067,416 | 65.26 | 14,426 | 0 of 480 | 31.0 | 32 |
| REQ (k = 12) | 2.87 | 4.59 | 0.48 | 2.01 | 8 of 480 | 41.6 | 74 |
| DDSketch (α = 1/256) | 0.78 | 0.78 | 0.21 | 0.39 | 0 of 480 | 15.0 | 7 |
| t-digest (200) | – | – | 0.15 | 1.01 | – | 13.7 | 56 |
| HdrHistogram (2 digits) | 0.58 | 0.78 | 0.15 | 0.37 | 0 of 480 | 7.4 | 29 |

Every latency between 100 and 101 ms:

| narrow | Interval %, mean | worst | Error %, mean | worst | Truth outside | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Magpie | 0.003 | 0.014 | 0.000 | 0.001 | 0 of 480 | 6.9 | 22 |
| KLL (k = 200) | 0.021 | 0.033 | 0.001 | 0.008 | 0 of 480 | 31.0 | 33 |
| REQ (k = 12) | 0.007 | 0.033 | 0.001 | 0.014 | 4 of 480 | 41.6 | 65 |
| DDSketch (α = 1/256) | 0.78 | 0.78 | 0.13 | 0.32 | 0 of 480 | 0.2 | 0 |
| t-digest (200) | – | – | 0.000 | 0.002 | – | 13.7 | 58 |
| HdrHistogram (2 digits) | 0.51 | 0.51 | 0.12 | 0.13 | 0 of 480 | 0.7 | 9 |

One request in a hundred times out at 10 s, so p99 stands at the edge of a cliff:

| cliff | Interval %, mean | worst | Error %, mean | worst | Truth outside | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Magpie | 0.30 | 0.78 | 0.060 | 0.49 | 0 of 480 | 19.7 | 79 |
| KLL (k = 200) | 1,369 | 37,173 | 39.66 | 1,186 | 0 of 480 | 31.0 | 35 |
| REQ (k = 12) | 66.27 | 1,238 | 14.35 | 797 | 3 of 480 | 41.6 | 68 |
| DDSketch (α = 1/256) | 0.78 | 0.78 | 0.096 | 0.39 | 0 of 480 | 15.5 | 8 |
| t-digest (200) | – | – | 23.68 | 473 | – | 13.7 | 55 |
| HdrHistogram (2 digits) | 0.62 | 0.78 | 0.10 | 0.38 | 0 of 480 | 7.4 | 28 |

## Latency by tree

| Tree | Levels | GK tuples at the root | If eager | Root with histogram, KB | Peak, MB | Fold, ms |
|---|--:|--:|--:|--:|--:|--:|
| `chain` | 1 | 19,138 | 19,138 | 89 | 1.7 | 88 |
| `heaviest-first` | 1 | 19,479 | 19,479 | 90 | 1.7 | 93 |
| `flat` | 1 | 12,629 | 12,629 | 61 | 62.4 | 147 |
| `chain/16/chain` (a cluster's default) | 2 | 38,705 | 76,808 | 145 | 11.3 | 81 |
| `kary:16` | 2 | 27,153 | 86,381 | 105 | 11.7 | 85 |
| `balanced` | 8 | 53,669 | 155,226 | 184 | 6.2 | 71 |

## Other summaries on narrow and cliff latencies

These are from the later run of `scripts/compare accuracy 11`, whose other figures are in [the comparison](../../docs/benchmarks/comparison.md#accuracy-and-size).

Every latency between 100 and 101 ms:

| narrow | Interval %, mean | worst | Error %, mean | worst | Truth outside | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Magpie | 0.003 | 0.014 | 0.000 | 0.001 | 0 of 480 | 6.6 | 17 |
| KLL (k = 200) | 0.021 | 0.033 | 0.002 | 0.006 | 0 of 480 | 31.0 | 26 |
| REQ (k = 12) | 0.008 | 0.035 | 0.001 | 0.012 | 3 of 480 | 41.6 | 66 |
| DDSketch (α = 1/256) | 0.78 | 0.78 | 0.13 | 0.32 | 0 of 480 | 0.2 | 0 |
| t-digest (200) | – | – | 0.000 | 0.002 | – | 13.7 | 41 |
| HdrHistogram (2 digits) | 0.51 | 0.51 | 0.12 | 0.13 | 0 of 480 | 0.7 | 7 |

One request in a hundred times out at 10 s, so p99 stands at the edge of a cliff:

| cliff | Interval %, mean | worst | Error %, mean | worst | Truth outside | KB a shard | Fold ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Magpie | 0.31 | 0.78 | 0.063 | 0.49 | 0 of 480 | 19.1 | 60 |
| KLL (k = 200) | 1,368 | 37,172 | 35.85 | 1,186 | 0 of 480 | 31.0 | 25 |
| REQ (k = 12) | 65.99 | 1,240 | 17.87 | 917 | 1 of 480 | 41.6 | 65 |
| DDSketch (α = 1/256) | 0.78 | 0.78 | 0.096 | 0.39 | 0 of 480 | 15.5 | 8 |
| t-digest (200) | – | – | 23.68 | 473 | – | 13.7 | 38 |
| HdrHistogram (2 digits) | 0.62 | 0.78 | 0.10 | 0.38 | 0 of 480 | 7.4 | 18 |
