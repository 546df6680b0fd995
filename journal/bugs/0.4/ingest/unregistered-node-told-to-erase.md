# A node that the metadata had forgotten could still be told to empty its folder

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A node started on metadata that was too old to know it, and was killed after it had recorded its start and before it had registered. At its next start it was told that it had been removed, and should empty its folder.
A running node was told the same if the metadata went back to before its joining. Either folder may hold the only copies of acknowledged entries.

## Cause

[The earlier fix](../history/unknown-node-told-to-erase.md) still inferred a removal from what the metadata lacks: a recorded start without an entry among the members.

## Fix

A removal now leaves a record of its own, `removals/<id>`, which names the node's last start. A node takes itself for removed only if that record is no older than its folder. Otherwise it registers, and its storage judges the metadata.

## Cost

Three more requests to the metadata store for each removal, and one small entry for each id that was ever removed.

## Test

`FormerVotersTest.aNodeThatWasKilledBeforeItRegisteredInOlderMetadataIsNotTakenForRemoved`.

## Review

Another engineer had shown the second case on real nodes, with an external ZooKeeper, and ran it again. The node now stays up, and objects like the others.
