# After a give-up, a window that had not ended was called lost

Status: fixed for a window that is over a minute from its end, and stated behaviour otherwise. [Reserving windows](../../../decisions/results/reserved-windows.md) has the proof that some must be skipped. The rest of this entry is from before.

## How it showed

Seen by a tester of the failover, on real nodes with windows of 40 s. All nodes crashed early in a window, and two members of the results log were given up before that window ended.
The window answered 410, "lost", 17 to 21 s before its end. It never got a result, although none could have been stored or lost (P33).

## Cause

If nobody can tell where a log ended, the next segment begins after [a gap](published-again-after-give-up.md). In the results log the gap covers the windows that have ended. But the store made every gap at least one entry wide.
So if the results of all those windows had been found, the gap took the place of the current one.

## Fix

One was made and undone. It let the store go on at the very index that the publisher names, even if that left no gap. In the first tester's case the window then answered 404 until its result came.
But it took the cluster's time for proof that the window had not ended, and after a crash of all that time can go back. So a published window could change, as the review tells. That is worse than a 410 for one window of an outage whose other windows are lost anyway.

A fix would have to know that the time has not gone back, and so it shares its cause with [the results that can still be published again](../voters/lost-results-and-time-set-back.md).

## Cost

One window more is called lost, after a `give-up` that came within one window of the crash.

## Test

`BadDiskTest.noIndexIsSkippedThatTheEarlierWriterCannotHaveReached` is expected to fail.

## Review

A tester who did not write the fix found on real nodes that it lets a window be published twice. All nodes crashed just after a result was read, its three storage nodes were given up, and the clocks were set back by 29 s, with windows of 30 s.
The cluster then started at a time within that window, took it for one that had not ended, and published it again as partial. That happened in both runs in which the voter had lost its file of the time, and in one of two in which it had not. With right clocks the window answered 410, and so it did before the fix.

The code before the fix protected only the first lost result from such a clock. When two were lost, it published the second again.
