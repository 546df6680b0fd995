# With a long grace, a short wait marked every open window

Status: fixed in 0.6. A wait of under a second marks only a window that closes before its senders can have made up for the wait.

The reproduction for one-off sources had passed with `otlp.grace = "0s"`. With the default of six seconds and windows of two, it marked 18 of 30 complete windows on a crowded machine, in runs of about four.
A group that stood still for 200 ms marked every window that had ended and was still open. That test had been written for a grace of 500 ms, where such a window is always about to close.

| A wait marks a window if it ended | Marked, of 30 complete windows |
|---|--:|
| after the window's end | 18 |
| in the last second before the window was due, or later | 14 and 10; none on a quiet machine |
| so late that the window closes within the wait's own length and 500 ms more (chosen) | 0, beside the full test run |

The second form was a wrong guess at the cause. A trace showed that the groups stand still at the closes themselves, when 16 groups with thousands of sources share two processors.
The closing rule then held each window for 800 ms more, its batches all came, and it was marked all the same.

Marking only a wait that lasts until the very seal was rejected by reasoning. With the default grace, a sender that awaits each answer may send its next batch just after the 500 ms that the window is held.
`ShortWaitScenariosTest` had three marked windows for a wait of 300 ms with a grace of six seconds, and now has none. With the default grace that window is still marked.
