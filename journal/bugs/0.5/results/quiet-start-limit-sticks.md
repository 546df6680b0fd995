# A limit from quiet windows sticks while all busy ones are cut short

Status: fixed. Found by a check of [the fixes to suspects](slow-source-no-suspect.md).

Ten servers sent one health check each for five whole windows. Their real traffic then came with lagging watermarks, so that every window was cut short. `slow_us` stayed at 400 µs beside a median of 22 ms, and a slow server was named in none of 16 results.

A window that is cut short is no fair sample, so it teaches a region its limit only until that region has had three whole windows, however small.

## Fix

Such a window now lends the region a limit, and still teaches it nothing. That happens if the region's usual p99 comes from few events, the window has four times as many, and over a third of them exceed the present limit. No name can triple such a share, so nothing is given up.
The lent limit is the window's own p99, and claims no usual share, so a name must exceed its region's real share. It stays while it is of use, and the next whole window ends it.

We weighed learning the usual p99 anew from such a window. A slow backlog after an outage would then become a small region's normal, and hide the change that follows. Following each window's p99 would let a slow server raise the limit above itself within three windows.

## Cost

If a whole small region is slow in a backlog that is cut short, its sources are no longer listed from the third window after it until the third after a whole one. `slow_us` shows the limit.

## Tests

`BaselineTest.aLimitFromQuietWholeWindowsDoesNotStickWhileBusyOnesAreCutShort` and `aSlowServerDoesNotRaiseALimitThatWasTakenFromAWindowThatWasCutShort` failed before. `aSlowBacklogThatIsCutShortDoesNotBecomeTheUsualLatency` guards the other side.
