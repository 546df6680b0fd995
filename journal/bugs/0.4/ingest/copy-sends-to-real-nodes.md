# A copy of the cluster saved its events in the real one

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Cold copies of three of four nodes were started at other ports, as in a restore drill, while the real cluster ran. The copy gave 102 receipts, and 408 events that nobody had sent to the real cluster were in its replay and its results.

## Cause

The copy has the cluster's id, and its metadata names the real fourth node as the owner of some groups. So it forwarded batches there, and that node took requests from anyone with the right id.

## Fix

Each request between nodes names the asker's peer address. What a node serves as a member, such as batches, summaries, results and heartbeats, it serves only to an address at which its own metadata has a member.
Joining, the voters' questions and the time do not rest on that, since they come before membership.

A copy whose nodes have the same host names and ports as the real ones is not caught. It can run only on another network, and reaches a real node only if that network's names lead there.

## Cost

The frame of a request has one more field. A node that has just joined or moved is refused until the other has heard of that from the metadata, and so for as long as the other is cut off from the voters.

## Test

`CopyOfTheClusterIT.aRealNodeDoesNothingForIt`.

## Review

Someone else read it. A node that has just joined or moved starts no takeover by being refused, since it hears the owner through witnesses, or hears most of the panel no better.
That a copy could still name a real node to its clients was [shown and fixed later](../clients/copy-names-real-node.md).
