# Breakdowns and objectives: a view first, and else a scan

Status: partly overturned. A range's gaps and late events come from its own summaries, its counts from a view or a scan, and a verdict from both. Later: [Verdicts go by each request's own time, and the best source answers](doubt-once.md).

## The problem

[Views](../summaries/views.md) hold rows, but a reader also needs what every range says: gaps, `cut_short` and late events. And most questions have no view, so they must be answered from the saved events, in at most twice a query's time.

## The design

- **One more question for the rollups gives only the facts of a range** (`FactsQuestion`), and merges nothing. A view is then read for just the windows that those facts include. My first version read the asked range, so a window that was published between the two reads would have been both counted and listed as missing. I found that by reading, and no test forces that moment.
- **A scan is a query that feeds a `ViewRecorder`.** It keeps the query's locating, retries, memory and gaps. It leaves out events without any of the keys before it records, so its total is exact even if no row is. Before that, a breakdown by a request id said "at least 0 events".
- **A view answers if one fits,** unless it began after the range and the events go back further. A gap in the middle of a view does not start a scan, since that could turn 20 ms into 25 s.
- **A series with conditions asks point by point,** of the view or as a query. That needs no new kind of scan. Its time was not measured.

## Times of scans

[scan-times.sh](breakdowns/scan-times.sh) uses one node on eight quiet cores, and 22.5 million events with three labels in 2,000 combinations, a million merchants and no amounts. Each figure is the median of five, in seconds. The two runs differ even where the code does not, so compare within a column.

| Question | First version | Now |
|---|--:|--:|
| A query without filters | 0.73 | 0.42 |
| with `where=status:200` | 0.43 | 0.34 |
| By endpoint | 0.32 | 0.30 |
| by endpoint and version | 0.32 | 0.25 |
| by all three labels | 0.43 | 0.37 |
| by endpoint and region | 0.43 | 0.39 |
| by source | 0.31 | 0.22 |
| **by merchant** | **9.1** | **0.79** |
| by merchant, for the 6% with one status | 4.9 | 0.59 |
| By endpoint, from the view | 0.025 | 0.022 |

I expected one mechanism to do for all keys. But each of a million merchants became a row with a histogram, only to be cut again. Two changes went in together, and were not timed apart:

- **A query first names the largest 1,024 merchants,** and bounds the others. A second scan splits only those, so their rows are exact, which they were not before. If the two scans lack different windows, the slow way is taken.
- The recorder no longer looks up the names of events that a filter has left out. That is my explanation for the 4.9 s.

Not measured: amounts, a request id as the key, and merchants by a second key. The last two still make many rows.

**A day from the built-in view** with 216 values and one unit took 110 ms, as the median of 15 ranges with empty caches (70 to 213 ms, and 1.7 s for the first in a cold JVM). That was through the real port, on a busy machine, with the logs in memory and next to nothing in the ranges' own summaries. A real cluster must also read them from its disks.

## Verdicts

`SloStatus` compares whole numbers with the decimal target, since a double cannot tell 10^15 bad events from one more.

| Doubt | Choice |
|---|---|
| A gap, a window that was cut short, or sampled spans | Unproven, in both directions. Nothing bounds the hidden events, and enough good ones would overturn `missed` too. The price is that one such window leaves a month unproven. The other days keep their verdicts. |
| Late events | Only those that count *after* the range widen the bounds. All late events would have left every small merchant unproven, although most are counted a window later. |
| The time before the objective was set | The default range leaves it out. A named range lists it as a gap. |

**Open:** a changed list of merchants is another view, so every merchant's counts begin anew. Keeping them needs the earlier lists, or a first window for each merchant.

## Tests

`BreakdownIT` holds views and scans to a sender's receipts, with the checker of `magpie verify`. `MonthlyReportTest` compares 31 days of generated history for 10,000 listed merchants with an exact count, through the real port and history, with logs in memory.
Four bugs were planted together: a verdict that ignores gaps, a sum that forgets earlier days, late events of other merchants, and a condition that passes unlisted tuples. The tests for each failed.
