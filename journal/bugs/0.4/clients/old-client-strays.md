# The client of 0.2 can move to another cluster

Status: fixed, by refusing that client. The last section has that fix, and the others tell of the first attempt.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

This is what was left of [the bug about straying clients](strays-to-other-cluster.md). If an address that a client of 0.2 had learnt passed to a node of another cluster, the client could turn to it.
It then counted its events as saved, and its own cluster's results lacked them.

## Cause

That client does not read the cluster's id in the greeting, and sends nothing that names a cluster or the URL that it dialled. Its code cannot be changed, and it must still be served.

## Fix

It no longer learns any address. The nodes' addresses in the greeting, and the hint of a better node in the other replies, have moved to the ends of those replies, where that client does not look.
The fields that it reads are empty. So it dials only the URLs that its owner gave it. Even if one of those leads to a stranger, it learns none of the stranger's other nodes.

Putting the id into the URLs does not work: the client uses only their host and port, so the id never comes back.

What remains is a URL in the client's own settings that has come to lead to another cluster. Take a removed node's URL out of the settings, upgrade the client, or give each cluster its own authority.

## Why no fix seemed possible

This is about what remains. Take two runs, in each of which a client of 0.2 has the single URL X.

1. X is a node of cluster A, which greets the client. Before the client has an event, X passes to cluster B. The client connects again, and sends its first batch.
2. X is a node of B all along. The client starts, connects, and sends its first batch.

The client keeps nothing of A's greeting that reaches the wire, and the clusters do not know of each other. So B gets the same bytes in both runs. If it saves the batch, the events of the first run are lost to A.
If it refuses, it refuses every client of 0.2.

A client that strays later says that its earlier batches are settled, in a session that B does not know. But so does B's own client if its first batches were refused as invalid, which stores nothing,
or if it was idle until its session was forgotten. To refuse those would lock honest senders out for good (P18, P24).

## Cost

A client of 0.2 fails over only among the URLs that it was given. With a single URL, it keeps its events until that node is back, and drops and counts those that its buffer cannot hold.
It also no longer moves to its group's owner, so most of its batches are forwarded once. That was not measured.

## Test

`FramesTest.noFieldThatTheOldClientReadsHasAnAddress`, and on a real node `OldClientIT.itIsGreetedAndItsBatchIsSavedOnce`.
The case that first showed the bug was run with thirty real clients of 0.2. Before the fix, 2,720 of their 12,600 events went to the other cluster, and after it none did.
What remains is shown by `OldClientIT.itGetsNoReceiptFromAnotherCluster`, which is expected to fail.

## Review

Someone else read the fix and the argument, and found no hole in either.

## The second fix: refuse it

The proof assumes that the client of 0.2 must be served. No promise says so, and moving from 0.2 takes a new cluster anyway.

The clients of 0.2 and 0.3.0 send the same opening, so raising its version alone would have shut out both. But that of 0.3.0 stamps every batch, and that of 0.2 none.
So a node now ends a connection that sends an unstamped batch behind an opening of version 1. It refuses the connection and not the batch: by its source, the old client then
keeps its events, and counts those that it must drop. Today's client opens with version 2, which a node of 0.3.0 refuses, so nodes are upgraded first.

Refusing every unstamped batch would have needed no new version. It was not chosen, since the tests and the torture send such batches on purpose, and a sender in another language may too.

The client's branches for nodes of 0.2 are gone. The three empty fields in the replies stay as a zero byte each, because the client of 0.3.0 reads them.
`OldClientIT.itGetsNoReceiptFromAnyCluster` replaces both tests that are named above, and `FramesTest.noFieldThatTheOldClientReadsHasAnAddress` went with the mechanism.
