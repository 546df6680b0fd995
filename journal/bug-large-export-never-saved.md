# A large trace export got 429 at every try

Status: fixed.

## How it showed

An idle cluster answered an export of 90,000 spans, which is within the limits, with 429 ten times in a row. Only a part of its spans was ever saved.

## Cause

All of an export's batches were handed over at once, and together they exceeded one source's share of the node's queue. A retry sent them in the same order, and those that were already saved
took the same room, so the same ones were refused again.

## Fix

An export is saved in rounds of at most 512 KB, or of one batch (`Rounds`). The batches that wait for a later round are charged to the node's memory for unanswered batches, since a small compressed body can hold many.
If there is no room for them, the export gets 429 before any of it is saved.

## Cost

A large export takes one write to the log for each round, which is about twenty for the largest. If a batch of one round fails, the later rounds wait for the exporter's retry, even if their groups are up.

## Test

`TracesTest.aLargeExportIsSavedWholeThoughItDoesNotFitTheQueuesAtOnce`.
