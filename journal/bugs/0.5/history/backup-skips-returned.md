# A backup never asked again for a window that was lost during one run

Status: fixed.

## How it showed

A tester who followed up leads gave up two nodes, ran a backup, and brought one back. The cluster served the results again, but two more runs left them out and exited with 0, in 2 of 2 tries.

## Cause

The same as for [restored windows](backup-omits-restored.md). A summary that only said "lost" also counted as backed up.

## Fix

The manifest notes which windows each file of summaries lacks, and each run asks for those again. What returns goes into a file of its own: see [the design](../../../decisions/history/backup-by-comparing.md).

## Cost

Until they expire, each run spends two requests on every lost result, and up to two on every hour with a gap.

## Test

`BackupTest.itFetchesWindowsThatWereRestoredOrHaveReturnedSinceItsLastRun`, which failed with the commands of 0.4.0, and `BackupSequencesTest`. The tester's script no longer shows the bug.
