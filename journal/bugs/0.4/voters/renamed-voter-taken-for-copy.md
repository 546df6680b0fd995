# A voter whose host got another name was taken for a copy

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A voter was restarted with a name for its host where its configuration had had a number. Both others refused its questions, so it waited for them for ever.
Doing the same to the next voter would have stopped the metadata.

## Cause

The first fix for [a drill that took the running cluster's seats](drill-takes-running-seats.md) refused a node that gave its seat another address while the old address answered.
Here the old address went on answering, since it led to the very same process.

## Fix

Two addresses alone no longer make a copy. The asker must be another process than the one that answers, or must want the seat moved. A voter's own answer at its known address may move its seat, so the others take the new name when they next ask it.

## Cost

None.

## Test

`BranchTest.aVoterWhoseHostGetsAnotherNameIsNotTakenForACopy`.

## Review

Someone else only read the fix, and found no fault.

A second reviewer moved voters to new ports, with their disks and without, in 25 random histories with stops in between. None was left waiting.
