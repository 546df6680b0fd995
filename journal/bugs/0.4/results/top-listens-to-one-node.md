# `magpie top` listens to one node alone if that had not joined when it began

Status: fixed.

## How it showed

Found by a tester of the clients. `top` was started while its node waited for the other two. It showed results once the cluster was up, but none in the 25 s after that node was killed.
A `top` with the same URL that was started later showed 25. [The guide](../../../../docs/reference/commands.md) says that it outlives any one node.

## Cause

`ClusterApi.discover` asked for the other nodes once, and a node that has not joined lists none. Nodes that were down at that moment were left out for good too.

## Fix

A `ResultFeed` on a discovered cluster now repeats the search until it knows five nodes, and listens to each one that it finds. It searches every 2 s while it knows one node, and otherwise every 30 s.
Searching only when a result is overdue would be too late, since the only known node may be dead by then. `verify --follow` uses the same feed.
As before, only nodes that are listed as up are taken, so a copy of the cluster does not lead a reader to the real nodes.

The Kafka bridge still looks for other nodes only when it starts. [Its guide](../../../../docs/guide/kafka.md) asks for several URLs, since a token that may only send cannot look at all.

## Cost

In a cluster with fewer than five nodes that serve readers, each `top` or `verify --follow` asks for a status at those intervals.

## Test

`ClusterApiTest.aFeedAlsoListensToNodesThatAreListedOnlyLater` fails without the fix. The tester's case was run again, and the early `top` went on without its first node.

## Review

A tester who did not write the fix started `top` at one real node while the two other nodes that serve readers were down. They came back and the first was killed, and `top` went on printing.
