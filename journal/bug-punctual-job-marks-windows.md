# While a node is down, one punctual periodic job marks every window

Status: open. Found by a check of the fixes to [`cut_short`](cut-short-by-one-rule.md). 0.4.0 does not have it.

A job posted five batches within a second, every 40 s, and missed no turn. After an unused node was killed, all 11 windows were whole and marked, in 2 of 2 runs.

Within a burst, `Coverage` learns the gap between two batches as the job's usual lag. It learns the long pause again only out of doubt, so the job is always overdue. No fix was tried.

`RosterTest.aJobThatMissesNoTurnOwesNothingInDoubt` is expected to fail.
