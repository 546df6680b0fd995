# A copy of the cluster took over the real logs in an external BookKeeper

Status: fixed, by [removing the external BookKeeper](../../../decisions/storage/external-stores.md). The rest of this entry tells of the partial fix before that.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in a test. A node with a copy of the metadata, and the real cluster's BookKeeper in its configuration, took over a real log. That fences the real writer, and puts the copy's segment into [the log's anchor](../voters/external-old-metadata.md),
where the real cluster takes it for one of its own that it has forgotten. A copy's trim would also delete real ledgers.

## Cause

The copy has the cluster's id, and to BookKeeper it looks like the real cluster after its metadata has gone back.

## Fix

The nodes of a copy have other addresses, which is also how [real nodes refuse them](../ingest/copy-sends-to-real-nodes.md). So an empty ledger, the roster, lists the peer addresses of the members. A node takes over, closes and deletes nothing until it has found its own address there.
Nodes that are listed keep the roster equal to their members, so nodes can join and move. If all move at once, `status` tells the operator which ledger to delete.

## Why no fix is possible

A copy with the very same host names and ports, on another network that reaches the real BookKeeper, is still let in. Take two runs from one backup. In the first, the real cluster is stopped, restored and started. In the second, it is stopped or cut off, and such a copy is started.
The nodes that start have the same files and get the same answers in both. To refuse them breaks P59 in the first run, and to let them in breaks P19 in the second.

## Cost

A node that has just joined or moved can own no log until a listed node has run for a second or so. A move of all nodes at once needs an operator. Each node reads the roster every ten seconds.

## Test

`ExternalStepBackTest.aCopyOfTheClusterChangesNothing` and `aNodeAtANewAddressIsLetInByAnotherOrByAnOperator`. `aCopyWithTheSameAddressesChangesNothingEither` shows what remains, and is expected to fail.

## Review

A reviewer only read it, looking for an honest cluster that is locked out. Nodes that join, move or are replaced while a listed one runs are let in. One more case needs the operator: BookKeeper's metadata goes back to before all present addresses while Magpie is stopped.
The promises to resume without an operator assume the embedded storage, so none is broken.
