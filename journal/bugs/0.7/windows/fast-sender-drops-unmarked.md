# A window lacked what a sender with a fast clock had dropped, and passed as complete

Status: fixed in 0.7. A gap reaches as far as the events after it.

An outside test of the core had a sender, 4 s fast, drop four seconds across a window's end and leave a number unused. The later window had 5,773 of 9,146 events and no mark, at 4 drops of 4.

## Cause

A gap in a session's numbers ended at the cluster's present window at the latest. But a group takes events of the next window too.

## Fix

The gap now ends with the events or the watermark after it, within the open windows. Only a watermark beyond those, by which a sender leaves, still counts as the present.

## Cost

None for a sender whose clock is right.

## Tests

`SenderProgressTest.whatASenderWithAFastClockDropsLeavesTheNextWindowUnaffirmedToo`.
