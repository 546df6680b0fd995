# After a give-up, a window that had not ended was called lost

Status: fixed.

## How it showed

Seen by a tester of the failover, on real nodes with windows of 40 s. All nodes crashed early in a window, and two members of the results log were given up before that window ended.
The window answered 410, "lost", 17 to 21 s before its end. It never got a result, although none could have been stored or lost (P33).

## Cause

If nobody can tell where a log ended, the next segment begins after [a gap](bug-published-again-after-give-up.md). In the results log the gap covers the windows that have ended. But the store made every gap at least one entry wide.
So if the results of all those windows had been found, the gap took the place of the current one.

## Fix

The store goes on at the very index that the log's owner names, even if that leaves no gap. The publisher names the current window. If its clock is behind the results that were found, it cannot tell how far the log went, and still skips one.
The other logs always skip at least one index, as before.

## Cost

None.

## Test

`BadDiskTest.noIndexIsSkippedThatTheEarlierWriterCannotHaveReached` fails without the fix. In the tester's case, run once more, the window answered 404 until its result came, 8.1 s after its end. That was partial, since the groups' logs had been given up too.

## Review

A tester who did not write the fix found on real nodes that it lets a window be published twice. All nodes crashed just after a result was read, its three storage nodes were given up, and the clocks were set back by 29 s, with windows of 30 s.
The cluster then started at a time within that window, took it for one that had not ended, and published it again as partial. That happened in both runs in which the voter had lost its file of the time, and in one of two in which it had not. With right clocks the window answered 410, and so it did before the fix.

The code before the fix protected only the first lost result from such a clock. When two were lost, it published the second again.
