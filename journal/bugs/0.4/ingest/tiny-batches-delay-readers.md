# A flood of tiny batches delayed results on their way to readers

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One token sent 350,000 batches of one event a second, on 300 connections to three nodes that had just started. Results reached a stream up to 9 s late, and 36 s late on an overloaded machine, although the publisher called none of them late (P60, P87).

## Cause

An event loop read every socket that was ready, and took all their batches, before it ran any other task. A connection may bring hundreds at a time, so one round grew with the number of connections.
A result needs several rounds to reach its reader, and a new caller needs more. In the flood below, the node had results 0.6 s after their windows, and its stream showed them up to 5 s later.

## Fix

A connection gets eight requests in a turn. If it has used them up, it reads no more until `Turns` has called it, and the loop looks at its other sockets and tasks after every 64 turns. A caller that asks for little never joins that queue.

Input that has been read and must wait counts as held, and too much of that closes connections. So requests that average over 512 bytes are taken once they have been read, and an honest sender's backlog waits in its socket.

One secured node on two cores was flooded on 1,500 connections. There was one run of each, on a busy machine:

| The worst | Before | After |
|---|---|---|
| Result on a stream, after its window's end | 5.6 s | 1.7 s |
| Receipt of an honest sender | 9.8 s | 1.3 s |
| Request on a new connection | 13.5 s | 1.0 s |

With 300 connections, a request on a new one went from 5.3 s to 0.1 s.

## Cost

One connection with very many tiny batches gets them through more slowly. A flood on 300 connections got about a sixth fewer answers. A sender that hangs up without reading its receipts may have fewer of its last batches saved.

HTTP requests are still taken 4 KiB at a time, so a flood of pipelined ones on 300 connections kept a new caller waiting for up to 2.2 s.

## Test

`BinaryTest.aFloodOfTinyBatchesLetsOtherWorkIn`. The first case, with three nodes, was not run again.

## Review

Someone else read it. A connection that waits for its turn is always called again, and its input counts as held meanwhile.
