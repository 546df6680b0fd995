# Views: one summary for labels, amounts and objectives

Status: in force, but for counting by combination, which [a bounded recorder](../history/views-without-gaps.md#the-recorder) has replaced. Bound tables, rows and units as the counter table does. [Another entry](../history/views-in-the-server.md) says how the server uses it.

## The problem

Tried as a new user would, Magpie named one of five realistic incidents, since it knows no endpoint, version or amount. Form 6 now carries those, and the log keeps them.
A summary of them must keep its bounds whatever senders put into a label, roll up for 400 days, and take at most 25 ns an event with three labels in 2,000 combinations.

## The design

A view is up to three keys and some conditions. A list of merchants is only a condition with many values. An objective is a view whose histogram has three cells, and one
with listed merchants is a second such view, by merchant. The built-in view has a table for each label's key. Tables, rows and units are three levels of one class, `Tally`, and
[the proof](../../../summary/proofs-views.md) is the counter table's, with four numbers for one.

A summary lists the shards and windows that it *has*, so a gap needs no stand-in, and one merge serves groups, windows and periods. It finds its view by a digest of the definition,
and merges without it. So groups need not agree on the views, and a removed view still rolls up.

## Method

[ViewCost.java](views/ViewCost.java) gives real form 6 batches of 250 events to the recorder. The three labels have 200, 12 and 6 values, and tuples follow Zipf's law. Four groups of 1.9 million events take turns, with 4 MB written between the turns.
Times are the thread's CPU, as the median of seven rounds, and include decoding the tuples (2.4 ns), warming a new recorder, and the seal. **The machine had 30 to 58 runnable threads on 32 cores, and the same code varied twofold.**
Sizes do not depend on that. No cluster was run.

## Recording

| Option | ns an event | |
|---|--:|---|
| Histograms by value, 128 cells an octave | 33 | from an earlier prototype, on a quieter machine, without a seal into rows |
| By value, 16 cells | 26 | likewise; 42 with eight labels |
| By tuple, 16 cells of four bytes | 22 | likewise; 19 with eight labels |
| By tuple, in cells of one byte with carries, in [plain loops](views/plain-loops.patch) | 26 to 45 | six runs, in turn with the next two |
| The increments in a loop of their own, which calls nothing | 18 to 24 | |
| **Also the look-up of listed tuples** | **16 to 22** | |

I expected the one-byte cells to be enough. But a profile put most of the time on their misses, which a long loop body presumably keeps from overlapping.

| One run each | ns an event | Held | Seal |
|---|--:|--:|--:|
| No labels | 0.9 | 1 KB | 0.2 ms |
| 3 labels, 20 tuples | 16 | 75 KB | 1 ms |
| 3 labels, 2,000 tuples | 16 to 22 | 2.4 MB | 6 ms |
| 8 labels, 2,000 tuples | 24 | 3.7 MB | 6 ms |
| 3 labels, 8,000 tuples | 38 | 9.4 MB | 13 ms |
| 3 labels, 2,000 tuples, and an amount on every event | 59 | 2.6 MB | 9 ms |
| The same labels **without a list of tuples** | **401** | 2.6 MB | 4 ms |
| The same labels **and a request id** | **2,660** | 7.7 MB | 8 ms |
| Each further view: by two labels | 15 | 0.2 MB | 1 ms |
| by a label and the region | 34 | 0.2 MB | 1 ms |
| an objective | 14 | 1 KB | 0.2 ms |
| an objective for 10,000 merchants | 63 | 2.8 MB | 14 ms |

The 0.9 ns is the cost of asking, once for each batch, with cold caches. The seal is a fixed cost, so a group of 117,000 events pays about 40 ns an event for it.

- **A fixed 4 MiB for the combinations was a cliff.** With 8,000 listed tuples the recorder emptied itself again and again, at 517 ns. Room for each listed tuple made that 64, before the loops were split.
  The price is that beyond the limits the bytes depend on the lists. Those are in the log, so a replay still gives the same part.
- **Sums in a hash table** by combination and unit, which the same patch restores, took 88 to 116 ns, and with the first four units in an array 62 to 74 (three runs each, in turn). An earlier pair of runs showed almost no gain. Decoding amounts is only 5 ns, so there is more to get.
- **Open: a request id makes every tuple new,** and so every label of its events slow. Answers stay exact and memory bounded, but a core then takes under 400,000 such events a second. Tuples that come once could go straight to their rows.

## Sizes, and the fold

For 256 parts of 117,000 events. The fold is one flat merge on one thread, from bytes to bytes; in a cluster the owners and relays share it. Hours and days are folds of copies of one window, so real ones have wider histograms.

| View | Part | Fold | Window | Hour | A day of windows and blocks | A day of periods | An answer from 50 pieces |
|---|--:|--:|--:|--:|--:|--:|--:|
| Built-in, no labels | 36 B | under 1 ms | 67 B | 68 B | 0.7 MB | 2 KB | 1 ms |
| **Built-in, 218 values** | 29 KB | 108 ms | 54 KB | 82 KB | 535 MB | 2.4 MB | 46 ms |
| with 32 cells an octave | 47 KB | 115 ms | 92 KB | 144 KB | 911 MB | 4.2 MB | 30 ms |
| with 128, as regions have | 120 KB | 270 ms | 259 KB | 434 KB | 2,557 MB | 12.7 MB | 102 ms |
| with 16, and amounts in three units | 38 KB | 171 ms | 67 KB | 99 KB | 664 MB | 2.9 MB | 31 ms |
| with 16 parts of 750 events | 8 KB | 10 ms | 16 KB | 21 KB | 153 MB | 0.6 MB | 34 ms |
| Two labels, 72 rows | 10 KB | 25 ms | 19 KB | 30 KB | 191 MB | 0.9 MB | 7 ms |
| Three labels, 2,000 rows cut to 1,024 | 101 KB | 386 ms | 172 KB | 264 KB | 1,702 MB | 7.7 MB | 118 ms |
| An objective | 65 B | 1 ms | 105 B | 116 B | 1 MB | 3 KB | 1 ms |
| For 10,000 merchants, all of them active | 190 KB | 1,146 ms | 280 KB | 306 KB | 2,768 MB | 8.9 MB | 431 ms |

The blocks are taken to be as large as windows. In the view of 2,000 rows, 698 were still exact, and no unlisted row could have over 0.014% of the events.

What these decided:

- **16 cells an octave.** That is the coarsest grid within 4%, and it takes a fifth of the bytes of the regions' grid.
- **Views fold after the result.** A fold of 0.1 to 1 s does not fit before it.
- **Windows' views last 25 hours, and periods 400 days,** as summaries do. The built-in view's periods then take about 1 GB.
- **A cut also drops rows of one event that the floor covers.** With a request id and parts of 30,000 events, a part went from 74 to 23 KB, and the fold from 413 to 81 ms, which is what they take without the id.
  A group with under 1,024 ids in a window never cuts, so it still sends them all: 42 KB against 8.
- **A merge cuts only after each 512 KB that it reads.** Cutting after every part, the fold for 10,000 merchants took 1,784 ms against 1,146, in one run each.
- **Open: listed merchants are dear** in bytes and in the fold, since each is a named row of general objects. Ranks in the list would take perhaps a quarter of the bytes, but a merge would then need the definition.

## Not built

- **An `other` row** for what is dropped gives no bound for a row that comes back.
- **A fixed number of keys,** such as 32, lets a flood of keys push out a rare real one. So tables share a budget of bytes, which holds up to 2,048 small ones. Among 40,000 keys that came once, a label on one event in 200 stayed exact.
  A key that first comes *after* such a cut has the floor as its width. Hashed floor cells would narrow that.

## Tests

`ViewPropertiesTest` checks every node of random trees over shards and windows against exact counts, in nine orders. `ViewLimitsTest` has the floods, and `ViewFuzzer` ran 1.7 million inputs without a finding.
Twenty-one planted bugs each failed a test, and every test class caught some. None of the tests found a bug in the code itself.

## A plan for the server

This was the plan, with estimated lines. [What was built](../history/views-in-the-server.md) departs from it in logging, rolling up and backups.

| Step | How | Lines |
|---|---|--:|
| Tuples in lists | `group.lists` ranks tuples as it does merchants. **Do this first,** since labels take 400 ns without it. | 40 |
| Definitions | Names, targets and periods, each with a `View`'s bytes, in one record at the voters. Keep a removed definition for as long as the history, since a question needs it. Routes to add, list and remove. | 200 |
| Logging | An entry states all views, as `LiveLists` does, and a checkpoint repeats it. A window has the views that stood at its first event, or else at its seal. A group that learns late is a gap, so nothing needs agreeing. | 90 |
| Recording | `BatchView` implements `EventColumns`, as `Columns` in the benchmark does. `WindowRecorder` calls `add`, and counts `heapBytes`. It stays with the shards' tables after the seal, and `summarize` runs only when asked. | 80 |
| Folding | One more kind of question in `SecondRound`'s tree, after the result, with `ViewSummaries.merge`. Unlike a recount it takes replies that lack groups, and asks once more for those. An owner without the window replays it. | 150 |
| Storing | A `SideLog` of windows' views. An entry is found by its window, since the result is already out and cannot point to it. A new publisher folds what the log lacks, while the events are kept. | 130 |
| Rolling up | `Archive`, `RangeMerger`, `PeriodFold` and `RangeLogWriter` take the kind of summary as a parameter: its bytes, its merge, and its logs. `Block`, `Period` and `Grid` stay. `ViewSummaries.NONE` stands for whatever is missing. | 200 |
| Breakdowns | A `Question` that calls `only`, `bestFor` and `breakdown`, and takes `cut_short` and late events from the range's own summary. If no view fits, a scan feeds `new ViewRecorder(List.of(View.of(question)))`, and that view is also the one that an error names. | 170 |
| Backups | One more kind of `PieceEntry`, and the definitions. A run of windows carries its own number of shards, so a restore into another layout needs no fitting. | 60 |
| Objectives | Two views each. Verdict, budget and burn are arithmetic on a `Breakdown`, and belong outside the server. Counters for Prometheus add up each window's row. | 120 |
| Findings | `RegionBaseline`'s averages for each row of the built-in view, and a new value against its key's other rows. They come a window later, since the baseline is in the result's entry. | 200 |

That is about 1,450 lines. The first five steps, at 560, give a breakdown of the newest window.

Three things need care. A flood takes up to 20 MiB of combinations and 16 MiB of tables for the built-in view, in each open window of each group, and a seal copies them. Labels must not refuse events, so that memory needs a share of its own.
The number of views needs a limit, since each costs what the table above says. And an hour must wait for its windows' views, or be stored again as `Revisions` does.
