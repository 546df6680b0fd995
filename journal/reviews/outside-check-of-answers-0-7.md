# An outside check of the answers of 0.7

Status: done. It found five bugs and five small ones in the new bounds, and four checks that had become weaker.

Someone who had not written [the change](../decisions/history/doubt-once.md) tried for half an hour to get a false verdict or a false "exact" from real nodes.

| Find | Outcome |
|---|---|
| Sampled spans that came late left their range `met`. | [Fixed](../bugs/0.7/answers/late-sampled-spans-leave-met.md) |
| A series from a view counted doubtful spans as exact. | [Fixed](../bugs/0.7/answers/view-series-hides-doubtful-spans.md) |
| `complete_only` passed a filtered view that lacked most of its events. | [Fixed](../bugs/0.7/answers/filtered-view-passes-with-late-events.md) |
| Two misdated batches left later objectives unproven. | [Fixed](../bugs/0.7/answers/absurd-time-stretches-early-span.md) |
| Early events in a partial window gave `met`. | [Fixed](../bugs/0.7/answers/early-events-in-partial-window.md) |
| Late events with a receipt are left out until their window's result. | [Fixed for verdicts](../bugs/0.7/answers/verdict-omits-saved-late-events.md), and [open](../bugs/open/late-events-before-their-result.md) for other ranges |
| An objective on one source was `met` over an outage in which that source began. | It came from clearing answers of other sources' doubt, and went to that work. |
| A source with 0.2% of the traffic that a result names as behind is `met`. | Left. It is within the 1% that marks nothing. |
| Other sources' late events widen an objective on one source. | [Fixed](../bugs/0.7/answers/others-late-events-widen-objective.md), unless they share a summary with its own. |
| A merchant's history has no room for its early events. | Left. They count in an earlier point, and only objectives go by own time. |

## What held

Two random runs of three nodes had pauses, kills, partial windows, and late, early and day-old batches. Of 1,709 answers, 696 were objectives. Breakdowns, histories, series, rollups and queries kept their bounds, and the only false verdicts were those of early events in partial windows. Only 91 whole ranges tested a decided verdict.
Without a fault, an objective's period was `met` and exact in 99 reads of 99.

## The changed tests

| Test | Verdict | Then |
|---|---|---|
| `MonthlyReportTest`, `SloStatusTest` | As strict. | |
| `ViewSummariesTest` | It no longer said which view is chosen. | `ViewChoiceTest` does, through the route. |
| `RangeReaders` | No judge read `late_hidden_in`. | `LateJudge` demands a reason for each run. |
| The audit's objectives | Stricter on verdicts, and weaker on counts. | Late events within a range must cancel, and hidden windows must be partial, and gone in the end. |
| The audit's refusals | Any later partial window excused a 409 for ever. | Only for a minute. |

Those last changes were not checked again from outside. The audit's drills `spools` and `labels` then kept every promise, once the judge of objectives counted the redated events of the unlabelled senders too.

## Leads that nobody ran

A refused export of several sources is noted under its main source only. A Collector's sampler may drop all of one source's spans. A scanned series has no `events_upper` for late events.
Restores, upgrades, ranges over a day old, tokens and small nodes were not tried.
