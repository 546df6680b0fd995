# A job with long runs was forgotten between them

Status: fixed.

Found on real nodes, by an outside test of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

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

## Runs of over 80 s

`Habits` kept the pauses of only eight rounds, so a job with longer runs was still taken to have ended in each pause. It now keeps the longest pause that the sender has ever made, up to ten minutes.
That costs one number in a checkpoint, and a sender that once paused is expected for longer after it has really ended. Before its first pause, a job cannot be told from a sender that ends.

`RosterTest.aJobWhoseRunsLastOver80SecondsIsExpectedAgain` failed before. This case was not run on real nodes.
