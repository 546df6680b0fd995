# A node served the result of another cluster as its own

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The publisher was killed, and a node of a second cluster started at its address. A node of the first cluster then served that cluster's result, and after a restart it
served other bytes for the same window.

## Cause

The same as in [the bug about receipts](../ingest/other-cluster-at-address.md): requests did not name their cluster. `ResultFeed` believed whoever answered at the publisher's address.

## Fix

Requests name their cluster, and a node of another one refuses them.

## Cost

None beyond that of the other bug.

## Test

`NettyPeersTest.aNodeOfAnotherClusterDoesNothingForUs`.

## Review

Someone who did not write the fix only read it, and found no way for another cluster's result to get through.
