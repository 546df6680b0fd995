# A storage node that stopped cleanly reported a disk error

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It came with [the record of each node's progress](../../terms/two-bad-disks.md). In a rolling restart the other nodes logged errors that said that appends had failed on the stopping node's disk.

## Cause

A node that stops acknowledges nothing once it has begun to record how far it came. Until its connections closed, it answered each append with the code for a failed write.

## Fix

It leaves those appends unanswered, and they end when the connection closes a moment later.

## Cost

A writer learns that this member has gone only when the connection closes. That is usually within half a second, and later on a slow disk.

## Test

`CleanStopTest` sends an append in just that moment. `LogsIT.aStartARollingRestartAndAStopLogNoError` shows the bug only if an append falls into that moment, as it did in the one run before the fix.

## Review

Someone else only read the fix, and found no append that is acknowledged wrongly or awaited for ever. The connections close only after repair's reads of the disk have ended, so on a slow disk a writer waits longer than half a second, at most until its own timeout.

A second reviewer only read `CleanStopTest`. It waits on the journal's order and on no clock, so a busy machine cannot fail it.
