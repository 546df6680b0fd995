# After traffic moved into a standby region, no slow server was named

Status: fixed. Found by a check of [the fixes to suspects](slow-source-no-suspect.md).

A region had three fast health checks in each of 24 windows, and then real traffic. A slow server in another region was then named in none of 21 results.

The real traffic began `region_slow`, which freezes the region's limit for six hours. A limit from three events is so rough that over half of ordinary events may exceed it. So any source could have owed its slow events to that region.

The first fix let a region begin afresh if its traffic outgrew a limit that over a third of ordinary events may exceed. That [hid its incidents](quiet-region-learns-incident.md). Now the busy window lends it a limit, and its baseline stays.

`BaselineTest.aLimitFromHealthChecksDoesNotOutlastTheComingOfRealTraffic` failed before.
