# A dashboard that is opened during a stall forgets the delay that it showed

Status: fixed.

## How it showed

Found by a tester of the clients. Two of three nodes were paused, and a page was opened. It said that a window's result was overdue, and then showed that very result, 14 and 22 s late in two runs, with no mark of delay.

A reviewer of the dashboard's tests found the same fault on a page that had been open all along. `DashboardIT` missed a mark in one of four runs on starved cores, and again when the page was made to move to a node that the test then paused.
That stream broke during the stall, and the page opened a new one.

## Cause

The page noted a delay only for a window that ended after its stream was opened. That rule keeps it from blaming the old results with which a stream begins, but it also covered those that the page had waited for.

## Fix

A delay is now also noted if the page was showing results as overdue when the result came. When a stream ends, the windows that were overdue then are noted at once, so they keep their mark also if results resume while the page reconnects.
The page cannot know just when those came, so its banner now says "at least". A result that the page has had already gets no mark when a new stream repeats it.

That brought a new bug, which a tester who did not write the fix found. A page that was opened at a cut-off node, and was slow to leave it, marked every window since the cut, although the cluster had published each in time.
So once a page has moved to another node, it marks no window that ended before it was opened.

## Cost

If a new stream needs over 1.5 s to bring the page up to date, the page says "Delayed" meanwhile, as it did before. The results that arrive in that state now keep the mark, although the cluster may have published them in time.
Likewise, a browser that sleeps or is cut off marks the windows of the first nine seconds or so, until it takes its stream for broken.

## Test

`DashboardModulesIT.aPageThatIsOpenedDuringAStallMarksTheWindowsThatItAwaited` and `aWindowThatWasOverdueWhenTheStreamEndedStaysMarked` fail without the fix. `aMachineThatHasSleptMarksOnlyTheFirstSecondsOfItsSleep` bounds the cost, and `aPageThatIsOpenedAtANodeThatIsBehindBlamesNoEarlierWindow` fails without the rule for a move.
`DashboardIT` passed with the forced move. The tester's case was run again, and the window was marked.

## Review

A tester who did not write the fix found on real nodes that its second part could mark windows that were on time. A page was opened at a node that had been cut off, and needed five seconds to move, since the first node that it asked was silent.
It then marked every window since the cut as delayed, up to 64 of them, in three of ten tries. The code before the fix marked none, nor did pages that moved within about two seconds.

Another tester, who did not write the change, only read the rule for a move (`dcd77c88`) and ran nothing. The rule can only withhold marks, so it brings no wrong one, and it covers the case above. **But it brings two cases of missing marks, and leaves one of wrong marks.** None of them was reproduced.

- **Missing, and new.** If a page moves before its first stream has opened, as at a node without the role `api`, it does not know the cluster's time yet, and takes the limit from the browser's clock. If that is an hour ahead, no window keeps a mark for an hour, or until the next move. The page still says "Delayed" while it waits.
- **Missing, and new.** A page that was opened during a stall of the whole cluster may move just as results resume. The windows that ended before it was opened, or up to 1.5 s later, then get no mark, although it showed them as overdue. So the first case of this entry can return.
- **Wrong, and not new.** If the stream of a cut-off node ends before the page has moved, or that node catches up first, the windows since the cut are still marked. A later move removes no mark.

The first of those is fixed: a page that moves before any stream has opened sets no limit. `DashboardModulesIT.aPageThatMovesBeforeItKnowsTheTimeStillMarksDelays` fails without that, and nobody else has tried it. The third is among [the suspicions](../../../reviews/suspicions.md).

## A move just as a stall ends

The second was real. With made-up answers, a page that showed windows 101 and 102 as overdue and then moved marked neither.

The page cannot tell a stall of the cluster from a node that is cut off. In both, its own node is late and then another has the result.
One idea was to take failed probes of the other nodes as proof of a stall. But paused nodes answer only when they resume, so a page that had been open for a few seconds would still have had to guess. It was not built.
The other node knows, though: it got the result either on time or late. So a node now sends `Magpie-Arrived` with a result, and the page withholds marks after a move only if the result had reached the other node in time.
It costs each node a map of 256 times. `DashboardModulesIT.aPageThatMovesJustAsAStallEndsKeepsTheMarksOfItsWindows` shows it.
