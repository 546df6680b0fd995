# A sender that was refused, and then ends properly, marks a minute of whole windows

Status: fixed in 0.6, where [`cut_short` follows from facts](../../../decisions/windows/cut-short-from-facts.md).

In 0.5.0 it was: open.

Found by an outside test of the core's last fixes, on real nodes. Those fixes did not cause it: 6d380794 does the same.

## How it showed

One of three nodes was cut off from the others for 14 s. Six senders with watermarks each lost one try there, and repeated it at another node. All events were saved in time, and the senders ended with a far watermark.

After the cut had healed, every window was `cut_short` for the rest of a minute, with those senders `behind`. With windows of 2 s that was 11 of 11, and 21 of 21 at 6d380794.
With senders that never used that node it was 0 of 11. One run with a lone sender and a timeout of 1 s did not show it.

In a recorded run, a Java client that closed cleanly after an outage twice stayed `behind` for about a minute. That fits, but was not traced.

## Cause

`RefusedEvents.lackedFrom` settles a refusal if it was of one known batch that has come, or if a live session shows that nothing is missing. A JSON request's refusal has no sequence, and a library's is mostly of several batches.
Two windows after its last watermark the session is no longer live. The refused events then count as lacking again, until `BACK_OFF_MS` after the refusal.

## Possible fix

Settle a refusal if its session has left and lacks no batch. `Session.hasLeft` knows that only for a watermark of `Long.MAX_VALUE`, while the manual allows any that is far ahead.
This was not tried: there was no time left to test a change of the closing rule.

## Test

`RefusedEventsTest.noWindowLacksThemAfterTheSenderHasLeft` is expected to fail: the refused events are lacking again two windows after the sender left. With a sender that goes on, the test beside it passes.
