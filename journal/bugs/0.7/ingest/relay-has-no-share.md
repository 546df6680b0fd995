# What a node relayed for others had no share of its heap

Status: fixed in 0.7. Found by reading, and never seen to end a node.

## Cause

A relay's messages were bounded for each connection. Many nodes with a bad link to one slow owner could all choose the same relay.

## Fix

A relay holds 1% of its heap and one more message. Beyond that it refuses, and the forwarder tries again after 50 ms.

## Cost

A small node has 1.2 MB less to lend, and relays about two full messages at once.

## Test

`OwnerRoutesTest`. A first test in the simulation passed without the fix too, and was replaced.
