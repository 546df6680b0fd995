# Nested spans counted twice across a step of their host's clock

Status: fixed at any rate for spans that come within a minute of each other, [at the second attempt](#the-second-fix). 0.3.0 paired no nested spans at all.
Since [pairing needs proof](../../../superseded/pairing-by-proof.md), such a pair counts twice with a doubt that the bounds allow for, and `MarkIndex` is gone.

## How it showed

The author of [the span index](../../../decisions/spans/span-index.md) found it by reading. The index looks for a span's partner in the runs that end after that span starts, and in the source's latest run.
A step of the clock between the two starts breaks the first rule, and a later export the second. Before the index, all marks were on the heap, and were found by id.

The new tests found an older case too. A root whose SDK sets `flags` left only the time of its end. So an inner span that came after it, from a clock that was set forward, counted as well.

## The first fix

1. A root always leaves its id.
2. While spans take under 22% of a group's budget, their marks are copied to the heap (`SpareRoom`). A copy is found by id, so no step matters, of any size or direction. It lasts as long as marks did before the index.
   That room holds the marks of 1,400 spans a second, which is what a group took in all before. Above twice that rate, only batches with up to 64 marks of a kind are copied. Those are the rare marks of inner spans with `flags`, and those of quiet sources.
3. A busy source shows a step in its runs. If a run begins over 100 ms before the end of an earlier one, the clock may have been set back. A batch that was under way within 2 s of that end then looks in all later runs.
   Any gap between two runs may be a step forward, so a run counts as lasting until the next begins.

| Weighed, not built | Why not |
|---|---|
| Compare each run's times with its arrival | An export may wait for seconds or minutes, which looks just like a step back. And a replay knows the arrival only to a window. |
| After a step back, every batch looks in all runs since | It is exact for a busy source. But after a step of five minutes each export reads up to 300 entries, and a whole fleet may be stepped at once. |
| Always keep the marks on the heap | Without `flags` every span leaves two, so that is the old limit of 19,000 spans a second. |

## The second fix

Above about 20,000 spans a second no copies were made, and a pair counted twice unless the runs showed the step. No search by time can be exact, since such a span has the times of an ordinary one.

1. `MarkIndex` leads from a mark's key to the entries of the log that may have it. The log has the whole key, so 35 bits of it will do, and a key takes 4.2 bytes where a copy took 21.
2. Finished pages are kept in the form of a checkpoint's parts, so a checkpoint does not copy them. That halves their charge.
3. It has all marks for a minute, and those of inner spans with `flags` for six, while these take under a quarter of its room.
4. It lives in whatever the group's other tables leave of their budget, and refuses nothing. A run of the last minute whose marks it lacks is read from the log. So a shortage of memory costs time, and not an answer.
5. `SpareRoom` is deleted. The search by time remains for runs that are over a minute old.

| Weighed, not built | Why not |
|---|---|
| All marks for six minutes | 30 MB a group at 300,000 spans a second, and 60 MB without `flags`. The budget is 21.5 MB. |
| One key for each trace | Half the keys without `flags`. But each export of a long trace would read all of that trace's entries. |
| A Bloom filter for each run | A run's size is not known when it begins, and a span would need 70 probes. |
| No index in checkpoints | A new owner would read a minute of log, about 90 MB, before it answers an export. |
| Refuse spans whose keys do not fit | Roots with `flags` seek nothing in most deployments, and would be held to about 700,000 a second. |

## What remains

- **Spans that come over a minute apart, across a step that the runs do not show.** An inner span with `flags` that came first is still found for six minutes, as far as point 3 says. Before the span index such pairs counted twice even without a step.
  The later span looks like any other, so every span would have to be looked up by id among all earlier ones. Any finite memory therefore has such a horizon. A longer one is possible with a larger budget.
- **Spans that only their times can pair,** because a span between them is in neither export. After a step the inner span lies outside its root. The exports are then byte for byte those of a root and of a later request under a connection's span, which must both count.

## Cost

By arithmetic, a heap of 2 GB indexes the marks of about 350,000 spans a second without `flags`, or 600,000 with them. Beyond that, a batch that seeks a partner reads entries. Roots with `flags` seek none unless their source has inner spans.
So the million a second without `flags` that the span index reached is given up.

One node and its load shared three cores of a very busy machine, once each: `span-index/run.py --nodes 1 --cores 3 -Drate=300000 -Dsources=6000 -Dthreads=200 -Dno-flags=true -Dsteps=true`.
Neither run kept up. Both counted exactly the spans that were confirmed, and no outer span from across a step.

| Search | Seconds | Saved a second, in the third quarter | Cores | Each span | Stepped pairs |
|---|--:|--:|--:|--:|--:|
| A key at a time | 130 | about 155,000 | 2.86 | 18 µs | 298 |
| A batch at a time, so that misses of the cache overlap | 90 | about 187,000 | 2.12 | 11 µs | 191 |

The guess had been 1 µs for the search, but a key at a time it took over a third of a profile. The machine's load differed between the runs, so they show the gain only roughly.
Before the fix a span without `flags` took 8.1 µs on five quiet nodes. At 11 µs, 300,000 a second would need a third of their ten cores. **Five nodes were not measured again.**

Since the first fix, a root with `flags` and a source takes one more SHA-256, and 48 bytes in the log in place of 32. That is what a span without `flags` takes, for which a million a second needed 8 cores and not 6. It was not measured again.
An arbiter keeps two marks for such a root too, so by arithmetic it takes 350 spans a second, as it did without `flags`, and not 700.

## Test

Three tests of `NestingMarksTest` step the clock by a day back to ten minutes forward, with and without `flags`, in both orders, and with and without room for copies. Twelve of their thirteen cases failed before.

`nestedSpansOfABusySourceArePairedAcrossAStepOfItsClock` tests the second fix with room for all keys, for some and for none. All three cases failed before it.
