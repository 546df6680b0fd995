# While a node is down, one punctual periodic job marks every window

Status: fixed. Found by a check of the fixes to [`cut_short`](../../../superseded/cut-short-by-one-rule.md). 0.4.0 does not have it.

A job posted five batches within a second, every 40 s, and missed no turn. After an unused node was killed, all 11 windows were whole and marked, in 2 of 2 runs.

Within a burst, `Coverage` learns the gap between two batches as the job's usual lag. It learns the long pause again only out of doubt, so the job is always overdue.

## Fix

`Habits` keeps a sender's pauses between events apart from how long its events wait to be sent. A fault lengthens only the second, so pauses that sequence numbers prove are learnt in doubt too. It is part of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## Cost

A job still owes until it has been seen twice. One that exports spans has no numbers, so it must have been seen twice out of doubt.

## Test

`RosterTest.aJobThatMissesNoTurnOwesNothingInDoubt` and the jobs of `UnevenSendersScenariosTest` failed before.
