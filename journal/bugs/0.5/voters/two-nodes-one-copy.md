# A local cluster of two nodes gave receipts for one copy

Status: fixed for new clusters.

Found by a review of the promises against the brief, which demands two copies. The documents had stated it as a limit.

## How it showed

`cluster start --nodes 2` wrote `copies = 1`, so the loss of either folder lost events with a receipt.

## Cause

[Two copies had been turned down](../../0.4/storage/two-copies-documented.md), since they stop all writes while either node is down. But a receipt must not mean less so that it can come sooner.

## Fix

Such a cluster gets `copies = 2`, which the writer could always do. A node accepts that only with a single voter, so that no real cluster chooses it. `/-/safe-to-stop` refuses both nodes.

A single node still has one copy, and says so. So has a cluster of two that 0.4.0 founded, since one copy is part of its definition. The one voter's metadata is on one disk in either case.

## Cost

Nothing is saved while either node is down. As before, the cluster cannot grow.

## Test

`TwoNodesIT` erases each node's copies in turn after a crash of both, and audits the receipts. With one copy, the cluster does not become ready again.
