# A storage node did not notice that some of its files were deleted

Status: fixed.

## How it showed

Found by the author, by reading, and then shown on three real nodes. All files of entries were deleted on one running node. For the 12 s that it was watched, `magpie status` showed no short segments, which tells an operator that another disk may be lost (P65).
The same was so after the journal's file was deleted. Such a node went on acknowledging entries that a crash would have taken from its disk until its next checkpoint.
With the journals of all three deleted, a crash of all 12 s later left every disk without entries that it had synced, and the logs waited for `give-up`.

## Cause

Writes and syncs of a deleted file succeed, and a ledger's next entry makes its files anew. Only a reader, the scrubber or the next start met the loss. The scrubber takes up to two hours, and reads neither open segments nor the journal.
A deleted copy of a manifest was written again only when that manifest changed.

## Fix

The store remembers the files that it has seen. It looks for all of them and for the journal's current file every three seconds, and for a ledger's own before it may create them.
If one is gone, it refuses new entries, makes a checkpoint, and stops. The node then starts its storage again, and that run checks every copy and fetches what is missing, while `status` shows short segments.

The checkpoint matters if the journals are deleted on all machines at once, as by a job that cleans up. A plain stop would then lose the last three seconds of acknowledged entries everywhere.

A copy of a manifest that is missing is written again with the next mark.

## Cost

One listing of the ledgers' folder every three seconds, and eight look-ups of a file for each ledger in a checkpoint. `status` can still be clean for about three seconds after a deletion.
A file that is changed or cut short, and not deleted, is still found only by reading it.

## Test

`DeletedLedgerTest`, and `DeletedFilesTest` in the package `bookie`, fail without the fix.
On real nodes under load, the node whose entries were deleted said so after 2 s and was whole after 4 s. With the journals of all three deleted at once, all were well after 4 s. Each run ended with a crash of all nodes, and no receipted event was lost.

## Review

A tester who did not write the fix deleted files 26 times on three real nodes under load: entries, indexes, tails, the ledgers' folder, and the journals of one node or of all. All nodes then crashed in 11 of those cases. None of about 61,000 events was lost or doubled.
The watch spoke within 3 s in 23 cases. In the three in which the ledgers' folder was deleted, storage started again without its message.

There was no false alarm on four nodes that deleted over 7,000 of their own files, with a retention of 8 s and a cap on their size, while they were stopped, paused and drained.
The tester suspected that a node which is stopped in the three seconds after its journal was deleted makes no last checkpoint. That was [a bug](stop-after-deleted-journal.md), and is fixed.
