# A light sender got 429 while another source flooded its group

Status: partly fixed.

## How it showed

One source flooded a slow cluster. A sender of batches with 2 and 20 events got `429 a shard has too much to save` too.

## Cause

A group that is slow lowers the limit of its inbox. The new limit could be less than what the flood already held, so nothing was free, and every sender was refused until the backlog had drained.

## Fix

While the limit is lowered, batches of up to 8 KB that find no room may use a reserve of 128 KB, which is shared by the same rule as the inbox. A larger batch still waits for the backlog to drain, whoever sends it.
So do small ones once the reserve is full. Each gets 429 and is saved by a later try.

A larger reserve would also let in more when all senders are equally heavy, and so undo the limit. The way to go on is to stop counting against the others what a sender holds beyond its share of the new limit. That was not built.

## Cost

A slow group may have 128 KB more waiting.

## Test

`InboxTest.aLightSenderGetsInThoughTheLimitHasFallenBelowWhatAFloodHolds`. What remains is shown by `InboxTest.aLightSendersLargerBatchGetsInToo`, which is expected to fail.
The drill that found it, `glutton`, showed no light sender refused after the fix. In that run four results were 11 to 13 s late, while another cluster ran on the same processors.

## Review

Someone who did not write the fix showed that a light sender's batch of 65 KB is still refused. So the bug is now called partly fixed, and has a test for the rest.
