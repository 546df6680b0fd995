# Spread 1, 16 or 256

Status: in force. 16: as cheap as 256, and tighter.

## The problem

[The key](../ingest/key-and-groups.md) was chosen from estimates. Spread 1 has the tightest counts, and 256 the most even
shards. What does each cost on a running cluster? [The tables](../../measurements/trade-off-runs.md#spread) have the runs.

## What they showed

| At 1 M/s, the median run | 1 | 16 | 256 |
|---|--:|--:|--:|
| Server cores | 3.0 | 1.7 | 1.7 |
| The busiest shard's share | 20% | 1.9% | 1.0% |
| Sources that one kill of four nodes stalls | all | a quarter | a quarter |
| Widest count interval | 0 | 0 | 0.03% |

**Spread 16 stays.** It is the lowest spread at which a batch goes whole to one group, so it has all that 256 has in cost, and it is tighter.

**Wrong guess: the hot shard is what hurts spread 1.** Its busiest node used only 4 to 9% more CPU than the mean,
as at the other spreads. A hot merchant is cheap, since an entry names and counts it once. The cost is in the pieces: up to 16 for each
batch, each with its own header, session lookup and future.

## Spread 1 at the reference load

The first three runs saved every event, but with an ack p99 of 1.6 to 6.5 s and 340,000 to 420,000 retries. In them the virtual
CPUs waited 45 to 70 s for their host, and the nodes' memory was at its cap, so I suspected the heap. The next six runs had a
quiet host (1 to 3 s of waiting) and a longer warm-up. All had a p99 of 66 to 109 ms, with 1 GB of heap as with 3. So the heap is not the
cause. These runs cannot separate the host from the warm-up.

The weakness is little room for a stall. A group may hold 16 MB of unanswered pieces, each charged 300 bytes beyond its own.
At spread 16 that is two or three seconds of traffic. At spread 1 a group gets up to 60,000 pieces a second, so it is about half a
second, and less for the hot group. Then one refused piece makes the client send the whole batch again, to all 16 groups.

One more run, at 1 M/s on a busy 8-core machine, fell into that state at its start and stayed there, with an ack p99 of 30 s and 41% of the events
redated. Its answers were right. It was made for a profile, and is not in the data. The clients were told "a shard has too much to save". One
node held 125,000 batches and pieces, and spent 30% of its CPU on collecting garbage and 27% on compiling.

This is not mended. A larger bound would put off the refusals, but would hold still more pieces on the heap. The cure would be to forward
the pieces of many batches as one entry of columns. Until then, give a cluster at spread 1 twice the CPU and plenty to spare.
