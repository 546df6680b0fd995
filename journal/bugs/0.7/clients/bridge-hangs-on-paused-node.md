# One paused node stopped a partition of the Kafka bridge

Status: fixed in 0.7. An upload has a time limit.

An outside test of the connectors sent 565 KB to a paused node. The bridge saved nothing for the 90 s of the run, and logged nothing. Every command that sends a large body had the same fault.

## Cause

`HttpURLConnection` limits the time to connect and to read, but not to write. A paused node's kernel accepts the connection, and takes only what its buffers hold.

## Fix

`Upload` closes the connection once the call has had the time for a silence twice, and once more for each MiB. It closes it repeatedly, since the JDK answers a failed write with a second connection. Over TLS a close waits for a stuck write unless the socket is told not to linger, so `ClosableSockets` tells it.

Streaming the body would show progress, but the JDK then drops the body of a 401 and no longer repeats a request on a stale connection. `java.net.http` starts slowly, and has no limit on silence within an answer.

## Cost

One idle thread in a process that has sent a body. The bridge leaves a paused node after 3 s in such a case, and after 1.5 s with a small body.

## Tests

`SocketLinkTest.aCallGivesUpOnANodeThatStopsReadingItsBody`, with and without TLS.
