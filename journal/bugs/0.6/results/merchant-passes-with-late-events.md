# A merchant's history could pass `complete_only` with many late events

Status: fixed in 0.6. A point is `cut_short` unless the merchant's named late events are shown to be within 1% of its events. Later: [Those without a name count too](../../0.7/answers/merchant-passes-with-unnamed-late-events.md).

## Cause

A point was listed only if over 1% of the merchant's events had *certainly* come late, by the upper bound of its count. If the bounds left that open, all events decided, and among those a small merchant is nothing.
A report went only by all events, even where a row's late events were certain.

## Fix

Both now go by the lower bound, less every redated event that may be the merchant's. A step of a report is listed if any of its rows fails. That also lists some points that are complete, of small merchants beside many redated events without names.

Two cases cannot be told, and there the answer states the late events in `upper`, as promised:

- Beyond 512 pairs of merchant and window, late events have no names. To count them against every merchant would refuse each small merchant's history in any large cluster, where some events are always late.
- A point of several windows is judged by its sum, since the summaries keep no merchant's count for each window.

## Test

`LateRangesTest` has the undecided merchant and the report. Both failed before. The audit's judge demands and allows marks by the lower bound too.
