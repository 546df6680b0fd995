# Senders that gave up during an outage used up a node's connections

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading [the fix for abandoned requests](abandoned-reads-fill-heap.md), and shown in a test. A node that is not secured ended up closing every new connection, also those for its status, its health and its results (P43, P66, P87).

## Cause

Since that fix a closed connection keeps its slot until its request has ended. A save on the group's own node waits for as long as the group does. Each time that an honest sender timed out and called again, one more slot was gone.
With tokens, senders get only a share of the slots. Without them nothing held any back.

## Fix

On a node that is not secured, sends over HTTP get 429 while half of the slots belong to senders that have hung up.

## Cost

In that state the node also refuses HTTP batches for groups that are well. Their senders can use another node.

## Test

`LimitsTest.sendersThatGiveUpDuringAnOutageLeaveRoomForOperators`.

## Review

Someone else read it. Each connection is counted at most once, and is taken off again when its work has ended.
