# After a longer retention, ranges over deleted restored history got 503

Status: fixed.

## How it showed

A tester of the operator's tools let a restored cluster's first window expire, and then raised `results_retention` to 30 days. Rollups, reports and backups failed with "entry 10 is trimmed", in 2 of 2 runs.

## Cause

The history's horizon follows the present retention, so it moved back over pieces that the shorter one had deleted.

## Fix

A piece below the log's first entry is a gap with the reason `not_stored`, as in the cluster's own history.

## Cost

None.

## Test

`RestoreCommandTest.restoredHistoryThatWasDeletedIsNamedAsMissingOnceTheRetentionIsLonger`. It failed with the check taken out. The tester's script no longer shows the bug.
