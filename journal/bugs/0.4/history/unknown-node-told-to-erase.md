# A node that older metadata did not know was told to empty its folder

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The metadata went back to before a node had joined. That node exited, saying that it had been removed and should be emptied. It could neither object nor restore the metadata, and to follow the advice would have erased acknowledged entries.

## Cause

A node with a marked folder and no entry among the members took itself for removed.

## Fix

Every start of a node leaves a record that outlasts its removal. A node without such a record now joins, and its storage then objects to the metadata as any other does.

A folder that is filled at a later start than the node's first notes that start in the file `first-start`. A removal counts only in metadata that has heard of that start.

## Cost

One more read at a node's start.

## Test

`FormerVotersTest.aNodeThatOlderMetadataHasNeverSeenIsNotTakenForRemoved` and `aNodeThatJoinedAgainAfterTheRemovalWhichOlderMetadataShowsIsNotTakenForRemoved`.

## Review

The engineer who had found the bug showed one more case. A node is removed, emptied, and joins again. If the metadata then goes back to just after the removal, it has a record of the node's starts, so the node was again told to empty its folder.
The file `first-start` was added for that.

Someone else only read that addition. A node that is killed between recording its start and registering [was still told to empty its folder](../ingest/unregistered-node-told-to-erase.md), so removals now leave a record of their own.
