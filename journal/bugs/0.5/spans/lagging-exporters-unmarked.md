# Exporters that shared a name and lagged by over 3 s passed for one

Status: fixed.

Found on real nodes, by an outside test of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## How it showed

Four sources had five exporters each, whose exports came 4 s late. One in five knew only a node that was killed. Four windows lacked 14 to 20% unmarked, in 2 of 2 runs.

## Cause

Overlapping batches show that a name is shared. Commit 32a72675 ignored those older than 3 s, so that a retry would not pass for a second sender. All of these exports were older.

## Fix

That condition was taken out again, in commit 2fcf7238.

## Cost

A retried export can pass for a second sender, as before. The condition had not mended the one run that suggested this.

## Test

`RosterTest.aStrandedExporterOwesThoughAllOfItsNameLag` fails with the condition put back.
The tester's case no longer showed the bug on real nodes, in one run: all four windows were marked.
