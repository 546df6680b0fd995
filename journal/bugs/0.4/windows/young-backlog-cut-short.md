# After a short outage, a gap ends the wait for a backlog without watermarks

Status: fixed. See the last section; the others tell of the time when it was open.

Found by the author of the fix that left it open.

## How it showed

Left open by [the fix for paced backlogs](paced-backlog-cut-short.md), and then shown by the author with a test of `SealPolicy`. After an outage of 2 s across a window's end, a sender without watermarks sent a batch every 1.1 s.
The window was sealed 2 s after its end, between the first two batches. The rest would be redated, although it came within four times the outage (P36). We have not seen this on real nodes.

## Cause

Without a watermark, nothing shows that more is to come. So a backlog counts as ended after a gap of 0.5 s, which grows to 3 s only once the window is 3.5 to 6 s late. The `Pacer` can space a busy sender's batches further apart than that.

## Fix

None yet. We tried to let the gap grow from the window's end. Every backlog is then followed by a longer wait for nothing, and the result after an ordinary failover took over the 3 s that the scenarios allow. So we took that back.

A second attempt took the time of a sender's newest event for its watermark, if the group usually gets at least eight of its events in the time from there to the window's end.
[It helps only busy senders, and has costs](../../open/long-split-redates.md#fix), so we took it back too.

A sender avoids this by sending watermarks.

## Cost

None.

## Test

`SealPolicyTest.soIsOneWithoutWatermarksAfterAShortOutage`, which is expected to fail.

## How it was fixed in the end

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. The wait for more of a backlog now grows with the outage, also without watermarks. The test is `ClosingRuleTest.aBacklogThatIsPacedIsAwaitedToItsEnd`.
