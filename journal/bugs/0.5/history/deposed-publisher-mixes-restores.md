# A deposed publisher could mix two backups in one restore

Status: fixed.

## How it showed

A review of the tests saw it by reading. A test with two publishers over logs in memory then got the first backup's result under the second's plan.

## Cause

A publisher that lost a write to the record read it again, and could then record a new plan. It took the base from its own stale idea of the log's end, so its successor's pieces counted for that plan.

## Fix

Between reading the record and replacing it, a publisher has storage confirm the log's end. A successor rewrites the record after it has fenced the log, and before it appends. So the deposed one fails at one step or the other.

I first wrote it with an empty entry as the proof. But if the write to the record then fails, that entry counts as a piece of the earlier plan. An epoch in the record would have missed a machine that is resumed from a snapshot.

## Cost

One more round to storage when a restore begins.

## Test

`RestoreStepsTest.aDeposedPublisherCannotMixTwoBackups`. It failed with the confirmation taken out.
