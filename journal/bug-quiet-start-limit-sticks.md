# A limit from quiet windows sticks while all busy ones are cut short

Status: open. Found by a check of [the fixes to suspects](bug-slow-source-no-suspect.md).

Ten servers sent one health check each for five whole windows. Their real traffic then came with lagging watermarks, so that every window was cut short. `slow_us` stayed at 400 µs beside a median of 22 ms, and a slow server was named in none of 16 results.

A window that is cut short is no fair sample, so it teaches a region its limit only until that region has had three whole windows, however small.

No fix was tried. Any outgrown limit could be learnt anew from such windows. But a backlog after an outage outgrows each small region too, so that must first be measured for false suspects.

`BaselineTest.aLimitFromQuietWholeWindowsDoesNotStickWhileBusyOnesAreCutShort` is expected to fail.
