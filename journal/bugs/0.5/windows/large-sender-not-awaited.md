# A window closed within its grace without a sender that was not done

Status: fixed.

Found by an outside test of ingest, and by a review of the checks that had been eased.

## How it showed

Ten sessions shared a group equally. One had a watermark 40 ms before the window's end, and sent the rest 330 ms after it. Its last events were redated in 8 of 8 windows, although the grace is 500 ms.

The review found the worse case. A sender that had been idle sent 200 events within the grace, beside 5,000 of another. The window lacked 3.8% and was not `cut_short`.
That had been [an expected failure](../../0.4/windows/idle-sender-not-awaited.md), which was later turned into a test that asserted the bug.

## Cause

A window closed 50 to 200 ms after its end if the late senders were estimated to [owe under 0.1%](../../../decisions/windows/watermarks.md). The estimate was the usual rate times the time after the watermark.
So it let go of a sender of any size whose watermark was near the end, and of any burst.

## Fix

The early close is deleted. A window closes before its grace only when every live session is done.

Holding the sender's whole share against the 0.1% would have mended the first case and not the second, since no history predicts a burst. It was not built.

## Cost

One stalled sender now delays its group until it is done, by the grace at most. [The earlier comparison](../../../decisions/windows/watermarks.md#waiting-for-everyone-or-for-nearly-everyone) measured both ways: with one sender in 1,000 stalling for 300 ms,
the median freshness was 438 ms against 332 ms, and without stalls 183 ms against 173 ms. That was not measured again.

## Test

`QuietSendersScenariosTest.soItIsInABusyGroup` is back, and failed without the fix. The simulation's judge of early seals (`LiveSenders`) no longer excuses any late sender, so every run checks this.
