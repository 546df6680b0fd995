# A node that older metadata did not know was told to empty its folder

Status: fixed.

## How it showed

The metadata went back to before a node had joined. That node exited, saying that it had been removed and should be emptied. It could neither object nor restore the metadata, and to follow the advice would have erased acknowledged entries.

## Cause

A node with a marked folder and no entry among the members took itself for removed.

## Fix

Every start of a node leaves a record that outlasts its removal. A node without such a record now joins, and its storage then objects to the metadata as any other does.

## Cost

One more read at a node's start.

## Test

`FormerVotersTest.aNodeThatOlderMetadataHasNeverSeenIsNotTakenForRemoved`.
