# After a shorter retention, the cluster never became whole again

Status: fixed.

## How it showed

Found by an outside test of storage. `results_retention` was lowered to one day on a cluster that had stored an hour. After the next restart a node had a short segment for good, `/-/safe-to-stop` stayed at 503, and drains never ended.

## Cause

The publisher took the history's log over only when it had something to write. Only a writer closes a segment, and only closed segments are repaired or moved. The log was not trimmed either.

## Fix

`SideLog.onDemand` takes over any log that exists. It costs each new publisher one read of the metadata for each such log.

## Test

`LongRangesTest.aHistoryThatIsNoLongerKeptIsStillTakenOverAndTrimmed`, which failed without the fix.

What first showed the bug was run again on real processes, once, and no longer shows it.
