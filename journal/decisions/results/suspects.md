# Who is slow, and who is failing

Status: in force. Two more counter tables and exact counts by source, by limits that each group's own entries state.

## The problem

Six incidents were planted for an on-call trial, and Magpie flagged one. A server that was 20 times slower showed only as a higher p99 of its region.
Three small merchants that were 100 times slower moved the p99.9 by 2 to 8%. Finding either took a replay and awk.
A prototype had shown that two more counter tables, for slow and for failed events, can name them for 9 ns an event. It took its limit for "slow" from the same data, and had no log, no faults and no rule for whom to list.

## How the limit reaches the groups

A group is a function of its log, so the limit must be in the log. It should also be the same in all groups. Only the last option was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| A group takes no event of a window until it has that window's limits | The only way to *guarantee* equal limits. But ingestion would stop whenever results are late, so a publisher's outage would lose events. |
| An entry of its own before each window begins, repeated in checkpoints | A part is made again from the first entry that reaches its window, so an early entry makes every such replay longer. Idle groups and full disks would pay for all regions in every window. |
| Drop the slow suspects of a window in which groups disagree | Simple, but one restarted node would blank the list in the middle of an incident. |
| **The entry with a region's first event of the window states the limit, and the root bounds any disagreement** | Chosen. No new kind of entry, nothing in the checkpoint, one byte in most entries. |

So equal limits are the normal case, and no bound depends on them. Result w − 3 decides window w, which is early enough for a sender whose clock is a window fast.
A limit moves only when the baseline is 5% away, so a group with old news usually has the right one anyway. If not, the result states the lowest limit, and widens
`upper` by the events between the two limits, which the latency summary bounds. [The proof](../../../summary/proofs-suspects.md) is short.

## Sources

Counter tables would rank sources by their number of bad events, and a large healthy source has more than a small broken one. They would also ship 6,000 names three times.
In the default layout one group has all of a source's events, so it knows the exact rate, and ships the 32 highest of each kind. Sources that span groups get bounds with a floor, as merchants do.

## How many merchants a group ships

The reference load, 30 million events a window, went through 16 real `WindowRecorder`s that took turns on one core of a busy machine. Figures are the thread's CPU time, in the
last three to five of eight windows, with one seed, before entries shared a dictionary. Ten merchants got 36 slow events each, and ten others 36 failures.

| Kept by a group | Added to a part of 129 KB | Floor for slow | Slow merchants named | Failing ones named | Decoding and folding 16 parts |
|--:|--:|--:|--:|--:|--:|
| 256 | 11 KB | 74 | 0 of 10 | 10 | 2.6 to 4.3 ms |
| 512 | 20 KB | 36 | 7 | 10 | 4.0 to 6.6 ms |
| **1,024** | 38 KB | 17 | **10**, with bounds like [34, 38] | 10 | 4.7 to 7.9 ms |

With 1,024, a merchant with 26 slow events was named, and one with 24 was not. What limits it is the main summary, which says only that a small merchant has at most 343 events.

- **Each event costs 8.3 to 9.2 ns**, of the recorder's 49 to 57. Before the regions have limits it is 4.5, so the comparison and the 0.2% of failures are half, and counting the slow 1% is the rest.
- **The close is not free.** A group's seal takes 0.5 to 1.6 ms more, the merges above it 5 to 8 ms in all, and judging the root 2 to 4 ms. That is about 10 ms of a result's 200. It was not measured on a cluster.
- A group holds 0.95 MB more for each window.

## Whom to list

A ratio alone lists every merchant with one slow event in one. A suspect needs 10 bad events, 3 times its share, and a Chernoff bound of e^-20, all from the unfavourable ends of its bounds.
With some 16,000 names that could qualify, that should be less than one false name a month on independent traffic. This is arithmetic, not a measurement.

`OrdinaryTrafficTest` draws a mix for each seed: up to 3,000 uneven sources, 60 regions, a million merchants from flat to Zipf, 0 to 20% failures, and up to 75,000 events a window.
It starts anywhere in a window, and runs 25 windows that swell and ebb by half.

| Rule for a limit that was learnt from few events | Seeds | Seeds with a false suspect |
|---|--:|--:|
| It blames nobody if it rests on under 200 events, and the window is 4 times as large | 0 to 5,999 | 3 |
| **The same under 1,000** | 6,000 to 9,999 | 2 |

The two rates cannot be told apart. All five were in the first window that had a limit, which rests on the one short window in which the traffic began. Their claims were true, since the limit was too low.
The other 9,995 seeds, which are 250,000 windows, named nobody. Excusing every first limit would end this, but would miss a real incident in a small region's fourth window, so it stayed until [it showed on a cluster](../../bugs/0.5/results/first-limit-blames-innocent.md).

## What went wrong

- A batch that straddles a window's end is recorded in runs, and the first version hooked only the last run. The simulation found it in 2 of 40 seeds as a wrong bound, and in 13 more as a publisher that met a region without a limit. No unit test had.
- Admission charges each batch its worst case, and any event may be slow. Charging the longest name for each source and region as well made two cases of `AdmissionTest` fail.
  Names now count by their real length once measured, and a batch without flags is charged no failures. One case was still short by 0.5 of 60 MB, until a group's shards came to share their latency recorders.
- A rollup of one window is promised to equal its result, and lacked `slow_us`. Ranges now keep each region's limit while it is the same.
- A summary of 3 MB and the baseline of 4,096 long-named regions would not fit one entry, which would have stopped the publisher for good. Such a summary is now not stored. This was found by reading, and has no test.

## On a cluster

Three nodes took 30,000 events a second from 120 Java clients, with six incidents in turn. A server with 285 requests a window was named in its first window, at 61 times its share, and then at about 90.
So was a merchant with 150. Nobody else was listed in 41 windows, and `verify` agreed with the 38 that it was given. [The changes](baseline.md#on-a-cluster) found the other four.

## A check that had become blind

At first `bench` checked a window with suspects against a replay alone. A replay has whatever was saved, so events that were extra or missing no longer showed. `LoadIT` caught that. Such a window is now held against its receipts first.
