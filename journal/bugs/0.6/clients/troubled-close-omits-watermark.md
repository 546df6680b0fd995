# A Python client that closes in trouble omits its last watermark

Status: [fixed in 0.6](close-omits-last-watermark.md).

In 0.5.0 it was: open. Found by an outside tester, who read the code. It has not been shown on real processes.

A client that closes sends a far watermark, so that no window waits for it. `Sender._is_done` gives that up once the client is in trouble and has no event left, lest `close` search for a node.
But a refusal is trouble too, and leaves the link open. A window may then wait for the client as for one that was killed. No event is lost.

No fix was tried. One more try on an open link would do, if it is bounded so that `close` stays quick during an outage.

## Test

`test_a_close_just_after_a_refusal_sends_the_last_watermark_on_the_open_link` in `test_sender.py` is expected to fail.
