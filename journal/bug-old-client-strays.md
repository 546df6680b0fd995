# The client of 0.2 can move to another cluster

Status: open.

## How it showed

This is what is left of [the bug about straying clients](bug-strays-to-other-cluster.md). If an address that a client of 0.2 has learnt passes to a node of another cluster, the client can turn to it.
It then counts its events as saved, and its own cluster's results lack them.

## Cause

That client does not read the cluster's id in the greeting, and sends nothing that names a cluster or the URL that it dialled. Its code cannot be changed, and it must still be served.

## Fix

None is possible in the node, which gets the same bytes from a client that has strayed as from one of its own. These ways were weighed on paper:

| Way | Why not |
|---|---|
| Tell that client of no other nodes | It could no longer go on through another node when the given ones fail, and a given address can pass to a stranger too. |
| Put the id into the URLs that it learns | It uses only their host and port, so the id never comes back. |
| Refuse an unknown session whose earlier batches are said to be settled | An honest client looks the same if its first batches were refused, or if its session has expired. It would be locked out for good. |

Upgrade the client, or give each cluster its own authority, so that the client does not trust the stranger.

## Cost

None.

## Test

`OldClientIT.itGetsNoReceiptFromAnotherCluster`, which is expected to fail.
