# A dashboard that is opened during a stall forgets the delay that it showed

Status: fixed.

## How it showed

Found by a tester of the clients. Two of three nodes were paused, and a page was opened. It said that a window's result was overdue, and then showed that very result, 14 and 22 s late in two runs, with no mark of delay.

## Cause

The page noted a delay only for a window that ended after its stream was opened. That rule keeps it from blaming the old results with which a stream begins, but it also covered those that the page had waited for.

## Fix

A delay is now also noted if the page was showing results as overdue when the result came. A result that the page has had already gets no mark when a new stream repeats it.

## Cost

If a new stream needs over 1.5 s to bring the page up to date, the page says "Delayed" meanwhile, as it did before. The results that arrive in that state now keep the mark, although the cluster may have published them in time.

## Test

`DashboardModulesIT.aPageThatIsOpenedDuringAStallMarksTheWindowsThatItAwaited` fails without the fix. The tester's case was run again, and the window was marked.
