# An objective that was set just before a window's end lacked that window

Status: fixed in 0.7. The first window is settled after the definition is written.

An outside test of answers set objectives with 10,000 merchants 10 to 50 ms before a window's end. Up to half lacked their first window, and so were `unproven` for their whole period.

## Cause

The first window was read from the clock before the body was parsed and written. The publisher could fold it by the old definitions in between.

Reading the code showed a second way. Views begin with the first label, whose result waits only 200 ms for the definitions. A publisher that had not yet seen an earlier definition then began too late for it.

## Fix

A new definition is written as unsettled. A second write raises its first window to the one that is current then, and only that is confirmed. A retry after a failure between the two finds it unsettled, and settles it. A first window that was confirmed is never raised.

If the look at the first label fails, views begin two minutes back, or half of `retention`. Results stop after about a minute without the voters, so that covers what a publisher can have missed. Waiting without a limit was the other choice, but it would make a result wait for the voters.

## Cost

Defining takes two writes at the voters.

## Tests

`FirstWindowTest` for the second write, and `ViewLagScenariosTest.anObjectiveThatIsWrittenSlowlyHasTheWindowThatItNamesFirst` and `aDefinitionThatThePublisherCannotSeeAtTheFirstLabelLosesNoWindow`. `ViewJudge` now demands every window from the one that a definition names.
