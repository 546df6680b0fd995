# A job with long runs was forgotten between them

Status: partly fixed. See [what remains](#what-remains).

Found on real nodes, by an outside test of [the second build of the rule](cut-short-by-one-rule.md#the-second-build).

## How it showed

It ran for 25 s of each minute. After its node was killed, three windows lacked 37 to 50% unmarked.

## Cause

A silent sender was kept for three of the pauses that it makes in every round, and some rounds had none.

## Fix

Its longest recent pause counts too.

## Cost

In doubt, such a job also owes during its pauses.

## Test

`RosterTest.aJobWhoseRunsSpanSeveralWindowsIsExpectedAgain` failed before.
The tester's case then no longer showed the bug on real nodes, in one run.

## What remains

`Habits` keeps the pauses of eight rounds of at least 10 s. A job whose runs last longer is taken to have ended in each pause. If a fault keeps its next run away, those windows are not marked.
No fix has been tried. `RosterTest.aJobWhoseRunsLastOver80SecondsIsExpectedAgain` is expected to fail.
