# A range's doubt is worked out once

Status: in force, and a verdict [also asks the owners](asking-owners-for-late-events.md). `RangeDoubt` makes the facts of a range and of each step, and `RangeFacts` turns counts into bounds.

## The problem

Outside tests of 0.6.0 got 18 kinds of false answer, which have their entries in `bugs/0.7/answers`, nearly all in plain use. Each route began from certainty, and subtracted the doubts that its author knew. Five classes added up late events, each in its own way.
The same rule also said too little: any window with over 1% late made a month `unproven`, although those events were counted to the last one.

## The design

Doubt is of two kinds.

| Kind | What | Effect |
|---|---|---|
| Counted | Events that belong in the range and count after or before it, that count in it and belong outside, or that may be repeats | They widen bounds. |
| Not counted | Gaps, the results' own marks, sampled spans, and later windows that may hide late events | Nothing is proved. |

One class, `RunDoubt`, gathers both for any run of windows, from that run's own edges. So what moves within a step cancels for that step, and the whole is not the sum of its steps.
Summaries know some events only by number and span: early ones, and those over a day late. Where such a span crosses an edge, the walk reads the summary's children, for up to 384 further reads.

`RangeFacts` has two ways to make bounds. `byOwnTime` is for verdicts. `withLate` is for counts that people add up across periods. Scans fill the same record from what they have read.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What do a report's and a breakdown's lower bounds mean? | The events that count in the range, with `foreign_events` beside them. | Own time, as for verdicts. One backlog without names would take every small merchant's lower bound to 0, and every sum of amounts too. A late event would be in no period's lower bound. |
| How does an answer say that later windows may hide events? | A field of its own, `late_hidden_in`. | Listing the range under `cut_short`. Old programs would heed it, but one partial window would mark all of history, and the list would no longer say which windows were short. |
| Does a window with over 1% late leave a verdict open? | Only if its late events could turn it. | Always, as in 0.6.0. See the figures. |
| How far back does a gap reach? | A lost window, a day. A partial one, any time, [until it is read](examining-partial-windows.md). | Any time for both. Every restore has a gap or a mark, so no verdict would survive a move. A lost event is no more known than one that has not arrived. |
| Do gaps before a range hide its early events? | A recent partial window does, until it is read. The first choice was no, and [gave a false verdict](../../bugs/0.7/answers/early-events-in-partial-window.md). | Every gap. One lost window, or the end of the history, would leave all later ranges unproven. |
| Do rollups, series and queries widen their counts? | No. They count by window, equal the results, and take their marks from the same facts. | |
| Do the counters of `/metrics` have bounds? | No. They count events as they are published, and give no verdict. | A second set of counters, which no alert would read. |

## Figures

`AnswerPropertiesTest.aFewLateBatchesLeaveMostVerdictsDecided` makes four histories of eight days, with 20 to 60 requests in a window. One window in ten gets a late batch of up to 29, all good or all bad. It asks for each day and the whole, for all traffic and two merchants.

| | Decided | Unproven |
|---|--:|--:|
| Before | 0 | 96 |
| After | 95 | 1 |

The windows are small, so nearly every late batch is over 1% of its own. A busy cluster with small batches lost fewer verdicts before; that was not measured.

On the code before this change, 60 seeds of the property test broke the checks of objectives, periods, histories, reports, breakdowns, rollups and tables. It has no saved events, so the simulation's scenarios test the scans.

## What is left

One source answers a whole breakdown. If a view has old windows and lacks some recent ones that a scan has, the answer lists those as missing, and a short range may then have more events than a long one. Joining both would need their rows' histograms in one table.
