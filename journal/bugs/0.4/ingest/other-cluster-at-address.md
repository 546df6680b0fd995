# Receipts came from a node of another cluster

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A node died while it owned groups, and a node of a second cluster then started at its address. The first cluster forwarded batches to that
node and gave receipts for them, although only the second cluster had saved them. The dead node also kept its groups, because its heartbeats were answered.

## Cause

A request between nodes said which format it had, but not for which cluster it was meant. Logs and windows have the same names in every cluster, so
the stranger's answers all looked right.

## Fix

Each request now carries the asker's cluster id (`PeerFrames`), and `PeerResponder` refuses it before any handler runs if the id is not its own. To the asker
that is the same as no answer, so the standbys take over. A node knows its id from its data directory at the start, or else from the moment it joins, which is before it serves anything of a cluster.
The one exception is the voters' question about each other's standing, which names the cluster itself so that the voters can act on a mismatch.

Within one cluster, most requests are about a log and are answered only by its owner, so it does not matter which member gets them. Giving a voter's seat to a node
does depend on who gets the request, so `TakeSeat` now names that node.

A node with an empty data directory cannot name a cluster until it has joined, and a copy of a whole cluster has the same id as the original. This check does nothing for either.
The first of these let [a stranger move the time](../time/time-from-a-stranger.md), which has its own fix.

## Cost

The format is now 4. Each request between nodes is 38 bytes longer.

## Test

`NettyPeersTest.aNodeOfAnotherClusterDoesNothingForUs` and `SeatsTest.aNodeAtTheHeirsAddressDoesNotTakeTheSeat`.

## Review

Someone who did not write the fix read which requests pass without a cluster's id, and what another member at a dead one's address would answer. That found [the fault with the time](../time/time-from-a-stranger.md), which is fixed.
