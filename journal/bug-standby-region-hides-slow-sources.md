# After traffic moved into a standby region, no slow server was named

Status: fixed. Found by a check of [the fixes to suspects](bug-slow-source-no-suspect.md).

A region had three fast health checks in each of 24 windows, and then real traffic. A slow server in another region was then named in none of 21 results.

The real traffic began `region_slow`, which freezes the region's limit for six hours. A limit from three events is so rough that over half of ordinary events may exceed it. So any source could have owed its slow events to that region.

A region now begins afresh if its traffic outgrows a limit that over a third of ordinary events may exceed. The price is that such a region is not listed as slow when it grows and slows down at once, and gets no change for three windows.
The 6,000 seeds of ordinary traffic were not run again for this.

`BaselineTest.aLimitFromHealthChecksDoesNotOutlastTheComingOfRealTraffic` failed before.
