# Doubt names the sources that caused it

Status: in force since 0.7.

## The problem

Two statements of a sender cast doubt that no count bounds: a backlog, which marks windows as cut short, and a span that says it is sampled. Either costs one request, and [made every objective unproven](../../bugs/0.7/windows/one-sender-spoils-others-objective.md).
Earlier tries asked whether the statement is true, and [each then missed a true one](../../bugs/terms/caller-sets-sampled.md). This time we asked whom it can be about.

## Options

| The doubt concerns | Outcome |
|---|---|
| Answers that include its source | Chosen. A source's missing events are that source's, whatever else they are. |
| Answers whose filter the sampled span passes | Wrong by reading: the requests that a sampler dropped may have had any labels. |
| The merchant of the sampled span, which then takes one place of the top 100 | Tried in [a model](doubt-by-source/by_merchant.py), and wrong. See below. |
| Nobody, if the trace's id contradicts the threshold in its `tracestate` | Not built. A caller chooses the id too. |
| No more events than the token's `max_rate` allows in a minute | Not built. A true backlog behind that limit must mark its windows, and most tokens have no limit. |

The model ran 200 windows of each case, with a sampled span casting doubt only on its own merchant:

| Traffic | Merchants that are `certain` | Of them, not in the true top 100 |
|---|--:|--:|
| 300 merchants, and one outside caller with the header | 99 | 0 |
| 40 small merchants, and 5,000 behind a gateway that keeps 1 in 10 | 0 | 0 |
| 80 large ones, and a gateway that keeps 1 in 1,000 | 49 | 0 |
| 40 small ones, and the same gateway | 39 | 38 |

It is just what we wanted for the outside caller. But behind a gateway most merchants leave no span at all, and `certain` is then false. So one sampled span still takes `certain` from its window.

## How sources are named

`Blame` holds up to 32 names. Beyond that, the two that share the longest beginning give way to it. A list of the largest debtors, which seals had already, was not enough: a token with a hundred source names would overflow it, and all would be blamed.
Tokens are tied to sources by prefixes, so such a flood collapses into the token's own prefix. A token that is not tied can use any name anyway.

It also counts what it accounts for. A part from 0.6.0, a restore's mark, full disks or senders that nobody knows leave the count short, or add the empty prefix. The doubt is then everyone's. So it is [for a minute after any fault](../../bugs/0.7/windows/source-cleared-of-an-outage.md), which the first form overlooked.

A range keeps one set for all its marks, and clears an answer of all or none. A set for each window would be more exact only for answers that are unproven anyway. It travels as the last section of `Doubts`, which parts, snapshots and summaries already carry.

## What it does not do

Late events of other sources [widen an answer's bounds](../../bugs/0.7/answers/others-late-events-widen-objective.md) only if they share a summary with some of its own. An answer without a condition on `source` is as before.
If a Collector samples all sources, one of which no span survives in a range is cleared, as a whole range without a surviving span always was.
