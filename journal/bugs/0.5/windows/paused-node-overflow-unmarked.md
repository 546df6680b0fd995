# The window in which a paused node returns lacks what its client dropped, and is not marked

Status: fixed. Found by a check of the fixes to [`cut_short`](../../../superseded/cut-short-by-one-rule.md).

A client knew only one node, and its buffer overflowed while that was paused for 44 s. After 3 of 4 pauses, the window of the node's return lacked 61 to 67%, without a mark.

The client's watermark passes over what it has dropped. Counts are compared only if the group itself had an outage.

## Fix

A sender that comes back after over 3 s, or whose batch has missed its window, is held against its own usual count while it is in doubt. That replaces the count of the whole group, which also hid a client with under a tenth of the group's events.
A field in which clients tell their drops would be exact, but exporters and plain HTTP senders would not send it.

## Cost

If such a sender's traffic really falls by over a tenth in that window, it is marked, even if another's rises. A smaller drop is not marked.

## Test

`UnevenSendersScenariosTest.aWindowIsMarkedForWhatAClientDroppedAtAPausedNode` failed before.
