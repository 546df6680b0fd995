# The Java client put off the batch that a result waited for

Status: fixed in 0.6. No cut is left out while the watermark is before a window's end.

[A trace on forty machines](../../../measurements/what-a-late-close-waits-for.md) found it. Groups closed 2.4 to 3.8 s late, for one batch that an idle machine had made only then.

If its watermark has not passed a window's end, the client plans a further cut. It also leaves cuts out while receipts are slow, except in a window's first 400 ms. So a slow receipt could cancel that further cut, and the next was the regular one.
That is up to 3 s away if the node asks for a batch every two seconds. It hit groups that had just moved, since their receipts are slow.

`SenderTest.slowReceiptsDoNotPutOffTheCutThatBringsALateWatermark` had the watermark after 2,766 ms, and now has it within 710. An application that always records late now makes its regular cuts for that long after each end, even on a busy cluster.
