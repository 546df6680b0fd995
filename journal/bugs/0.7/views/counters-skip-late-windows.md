# An objective's counters skipped the windows that were folded late

Status: fixed in 0.7. They go on from the last folded window.

An outside test of answers scraped a node whose views were a few seconds behind. `magpie_slo_bad_events_total` ended at 299,000 for 5 million bad requests, so no burn alert could fire.

## Cause

After 2.5 s a reader got what was stored so far, with the rest as a gap like any other. The counters ignored gaps, and moved on to the newest result. They also caught up on only 64 windows.

## Fix

A read says from which window on each view is not folded yet. The counters stop before it, and have no limit on catching up.

## Cost

While objectives are behind, their counters stand still and then jump.

## Tests

`ViewLagScenariosTest.anObjectivesCountersTakeEachWindowOnceHoweverLate`.
