# A restore that was aborted at once left a log without a writer

Status: fixed.

## How it showed

An outside test of the operator's tools pressed Ctrl-C after the first request. After later restarts a node kept one short segment, and was never safe to stop, in 3 of 3 runs.

## Cause

The first request opens the log, and only the second records the plan. Later publishers took the log over only if there was a record.

## Fix

A publisher takes the log over if it exists. Recording the plan first would have been enough for new cases, but would not have cured a cluster that already has such a log.

## Cost

One read of the metadata for each new publisher.

## Test

`RestoreStepsTest.aNewPublisherTakesOverTheLogOfARestoreThatWasGivenUpAtOnce`. It failed with that step taken out. The tester's script no longer shows the bug.
