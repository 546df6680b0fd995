# Views by merchant, or a request id, put every objective ever further behind

Status: fixed in 0.7. Declared views have a lane of their own, and a bounded cost for each event.

An outside test of limits defined two views by merchant at 1.2 M events a second. After 90 s the objective was 40 to 60 s behind, beside idle cores. Such views also took healthy owners' logs, and once made a result 18 s late, and scans held the fold up.
It was already known that a request id does the same above 400,000 events a second for each core, and that no metric shows it.

## Cause

A view counted exact combinations until it had 4 MB, then turned them into general objects and cut those, at about 2,000 ns an event. It did so first on the thread that gives receipts, then dropped the recorder of all views, and replayed them all on the threads for scans. One log held all views of a window, so the objective could not be stored first.

## Fix

Events are counted straight into bounded tables. Objectives and the built-in view have their own recorder, threads and logs. A declared view leaves the owner's thread at its first cut, by itself. `magpie_views_lag_seconds` shows each lane's lag, and `MagpieViewsBehind` watches it.
[The decision](../../../decisions/history/views-without-gaps.md) has the figures.

## Cost

Narrow views take 20 to 30 ns more for each event. Format 12 has three more logs, once a view is declared. Until the upgrade is finalized there is one lane.

## Tests

`ViewLagScenariosTest.objectivesAndLabelsDoNotWaitForADeclaredView`, the alert's case in `alerts_test.yml`, and `scripts/views-load` for the speed.
