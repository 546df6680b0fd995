# A second round of folding

Status: partly overturned. Ask the shards again: first for bounds without names, then for a few names. Later: It must now [end sooner](../failover/one-detector.md#what-went-wrong), and also runs if [a count is 1% wide](pinned-and-blind.md#how-wide).

## The problem

With 25,000 equal merchants, no line of the top 100 was certain, intervals were 70% wide, and `unlisted_upper` was 2.6 times
the 100th count. Yet every shard's table was exact. All was lost in the cuts, to 1,024 keys for shipping and 4,096 in each merge.

## The options

The first four were worked out on paper and not built.

| Option | Why not |
|---|---|
| Ask about the root's candidates | It narrows their intervals, but `certain` needs a bound on everybody else, and that stays above the 100th count. Nor are all of the true top 100 among them. |
| The same, counted exactly from the log | The same flaw, and it reads the whole window again. |
| Ask for every key above a threshold, as Cao and Wang's TPUT does | On flat traffic that is a large share of all keys, by name, and the rest still leave too high a bound. |
| Ship whole tables | Up to 1.5 million names to send, sort and merge. |
| **Ask for bounds without names, then for the names of the few that matter** | Built. It takes two exchanges. |

Keys are hashed to cells, and each table gives the highest upper count in each cell. These add up with no cut, at about three
bytes for each key, and bound every merchant, known or not. The highest cells are the candidates. A collision can only raise a
bound, so nothing is left to chance. [The proof](../../../summary/proofs-counters.md#a-second-round) is short, since the
answer is an ordinary summary, which is intersected with the first.

A table gives a cell's highest count and not its sum. With sums, any two equal merchants in a cell would look twice as large as the rest,
and 90,000 merchants have more such pairs than the shortlist has places.

## Optional work

- It starts only if the window is complete, some line is not certain, and the grace ended less than 440 ms ago.
- Nothing is asked twice, and nothing is read from a log. If an owner is silent or has no tables, the first answer stands.
- An owner keeps only its last window's counter tables, until that is published: at most 0.5 MB a shard. A node that answers needs about 4 MB more.
- The root refuses a second round whose totals or intervals contradict the first.

The simulation stops an owner at each moment of the two rounds, and one random run in twenty has flat traffic.

## What failed

- **The first version was too slow.** It sorted each table's cells, and its code ran cold, at most once in ten seconds.
  With 90,000 merchants at 3 M/s it ended in time in 2 windows of 12, and cost 200 ms in all of them. Now it needs no sort, and a node
  rehearses it as it starts. It still made only 5 of 12, though at 1 M/s and on a machine that had become slower, so that gain is not shown.
  Most of the time goes to listing and merging the candidates' names.
- **The random runs never reached it.** Their floods of keys are skewed, so the top was always certain. The check that
  every rare path is reached said so.
- **My first planted bug was not caught as a false bound.** It made the ceilings too low, and in 2,000 seeds no false bound was published. Its
  intervals probably contradicted the first round's, and failed in the encoder. Now that is checked on purpose. The bug planted now agrees with the first round, and is caught at seed 23.
- **Random tests would have missed two false bounds.** `SecondRoundTest` let 17 of 96 mutants live. One gave a cell the count of a lighter key, and one
  never recounted a column's first cell. The code was right, but among 524,288 cells a key that matters seldom shares one or lies at an edge.
  `CrowdedCellsTest` has eight cells to a column. It catches those two, nine that cost only tightness or speed, and three that loosen the
  decoder's limits. [The last three](../../../summary/proofs-counters.md#how-it-is-checked) change nothing.
- **A flood of new keys at 3 M/s** overran the 8-core machine and the exact check, with one round as with two. It was run at 1 M/s.

## The choice

On. [In the runs](../../measurements/trade-off-runs.md#a-second-round) it never started on traffic from Zipf 0.5 to the reference load. Where it ran, the
first answer was mostly useless, and 70 to 160 ms bought either the exact top 100 or narrower bounds.

Against it: on a busy machine it often runs out of time, so on flat traffic one window may be exact and the next wide. And it took the
slowest such window to 1.01 s, against 0.94 s. A cluster that values freshness above all sets `second_round = false`.
