# A client that closed in trouble did not say that it had left

Status: fixed in 0.6. All three clients now try for about two seconds to get a receipt for their last watermark.

It was known for Python, which gave that watermark up after any refusal. Node had the same rule, and Java sent it once without waiting for an answer.
The cluster then takes the client for one that was killed, and marks windows that lack nothing.

Two seconds outlast a takeover, and keep `close` quick in an outage. A `close` that times out with events pending sends nothing more: those events are lost, and the cluster treats the client as killed.
On one real node, that marked 16 windows of 5 s, of which one lacked events. A second pause of the node, 45 s after the first, did not begin another minute of marks (one run).

`ClientWatermarksIT.aCloseJustAfterARefusalStillDeliversTheLastWatermark` shows it for each client.
