# Rollups

Status: partly overturned. Keep each window's root, and fold aligned blocks of 8. Later: [Late events can change a range](late-events.md).

Operators ask about the last hour or day, not only the last ten seconds. Results cannot be added up:
a top 100 hides the 101st, and percentiles do not add. So each window's root summary is kept, and
ranges are folded from those.

Figures are from one shared 32-core machine, with a load average of 40 to 100. *Reference size* means
windows of 30 million events of the reference load; times at that size are the CPU time of one thread.

## Where a summary is stored

It must be the summary of the very result that was published. Two publishers of one window can differ
in their missing shards and in their trees, and either may die between any two steps.

| Option | Why not, or what it costs |
|---|---|
| In the result's own entry | Atomic and simple. But a summary has 226 KB where a result has 15 KB, and results are kept for 30 days: 59 GB a copy. |
| Written after the result | A death in between loses it. Made again from the events, it may come from another tree, and events are kept for only an hour. |
| First, at the window's index in a second log, as the point of commitment | Exact. But every result, and every takeover of the publisher, would wait for a second log. |
| **First, anywhere in a second log; the result's entry names the index** | Chosen. An attempt that dies leaves an entry that nothing names. |

The last still waits for the second log, so it borrows from the first: if that log is not open, is busy,
or takes more than 50 ms, the summary goes into the result's entry. So freshness pays for the encoding
(2.9 ms at reference size) and one write, and never more than 50 ms for the write. A new publisher opens
the second log only after 1.5 s, when the takeovers that matter are over. The price is disk: a summary in a
result's entry stays for 30 days. While disks are full no summary is stored, and rollups say so.

## Blocks

Folding the 360 windows of an hour took 1.18 s at reference size, before reading any of their 81 MB.
So the publisher's node also folds aligned blocks of 8, 64, 512, ... windows, in the background, into a
third log. An hour is then at most 24 parts and a day at most 37. Folding 32 took 111 ms, and 58 took 195 ms.

A block costs 35 ms, once in seven windows, and adds a sixth to the bytes. Blocks of 16 would halve that
and make an hour up to 45 parts. Blocks in each node's memory would need no log, but some 300 MB, and a
restarted node would be slow for minutes.

A block is defined as the fold of its eight children, and a range always falls into the same blocks. A reader
that does not find one makes it, by the same code. So no answer depends on what is stored or cached.

## Latency summaries need new slack

A window's root has spent all of ε = 0.02, so merging roots has little to shrink with. GK tuples after a chain
over eight reference windows, of which one has 38,918:

| ε of the merge | 0.02 | 0.021 | 0.0225 | **0.025** | 0.03 |
|---|--:|--:|--:|--:|--:|
| Tuples | 146,216 | 94,108 | 61,431 | **39,205** | 23,768 |

Each fold of ranges adds 0.005, which keeps a block about as large as a window (259 KB against 226 KB). The
histogram merges without loss, so intervals stay under 0.79% of the value. Histograms alone would have
cut a summary to 102 KB, but would give up the rank guarantee, which is what helps on narrow data. They
are the fallback for a summary over 1 MiB.

## What it takes

Three local nodes, and real storage. Windows were short, so that an hour's and a day's number of them
passed in minutes; the summaries were therefore smaller than at reference size.

| Range | Windows of | First question to a node | After a restart of all | A range moved by one window | The same again |
|---|---|--:|--:|--:|--:|
| 360 windows | 100,000 events | 0.08 to 0.24 s | 0.23 to 0.33 s | 0.05 to 0.14 s | 7 ms |
| 8,640 windows | 4,000 events | 0.08 to 0.24 s | 0.25 to 0.32 s | 0.05 to 0.09 s | 6 ms |

All nodes gave the same bytes, before and after the restart. The top 100 were exact and certain.
One merchant in 360 points of 100,000 events took 0.49 s, and 0.12 s from the cache. A series of 360 such
points needs 0.58 s of CPU at reference size.

## Not done

- No real day of reference load has been rolled up. The times at reference size repeat eight real windows.
- A merchant that is too small for every window's summary has a lower count of 0, however steady it is.
- `verify --rollup` holds four bytes an event, which at the reference load is 120 MB a window.

## Sizes and a timing

On two cores,
`curl` got 360 windows of 20,000 events in 0.08 to 0.35 s (`644caa0`, `cluster start --window 1s` and `load --rate 20k --sources 20`).

At the reference load a summary has 226 KB, so with their blocks they take 2.3 GB a day on each of the three or four copies. That grows with the number of
windows and regions, and hardly with the rate. A summary that is slow to be written is stored with its result
instead, and stays as long as that does.
