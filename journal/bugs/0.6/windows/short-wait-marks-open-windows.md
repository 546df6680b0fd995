# With a long grace, a short wait marked every open window

Status: fixed in 0.6. A wait of under a second marks only a window that closes within the next second.

The reproduction for one-off sources had passed with `otlp.grace = "0s"`. With the default of six seconds and windows of two, it marked 18 of 30 complete windows on a crowded machine, in runs of about four.
A group that stood still for 200 ms marked every window that had ended and was still open. That test had been written for a grace of 500 ms, where such a window is always about to close.

Batches that a short wait holds up arrive within a second. So the wait now counts only if it ended in the last second before the window closed. With the default grace nothing changes.
`ShortWaitScenariosTest` had three marked windows for a wait of 300 ms. It now has none, or one if the wait ends just before a close.
