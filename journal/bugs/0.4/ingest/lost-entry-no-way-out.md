# One lost entry stopped its group for good

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With one entry in the middle of a group's log damaged on all three copies, the group never served again, even after `give-up` for every node.

## Cause

A write-off mattered only to the search for a log's end. Every new owner's replay failed at the hole, and only a serving owner trims.

## Fix

Once the members are given up, repair stores [a tombstone](../../../../docs/design/storage.md#entries-that-are-given-up) for the entry, and a read of it fails with `LostEntries`. A replay steps over it.
The next intact entry bounds the windows and the times that the lost one may have held. The owner seals those windows and gives no part of them, so they are published with its shards missing. It answers 409 to unknown batches from before
that time. A publisher whose last result is lost goes on from the one before, and rollups treat a lost summary as one that was not stored.

A sender whose clock is more than a window fast can have a lost batch saved again by a retry. That counts twice only if the lost batch's window had been published.

## Cost

Ledgers can hold tombstones, and checkpoints have a new item. The intact events of the affected windows cannot be replayed. If the log's last entry is lost, the new owner replays all that is kept.

## Test

`DamagedCopiesTest.anEntryThatIsLostInTheMiddleCanBeGivenUpAndHidesNoOther`, and four tests of lost entries in `FollowerTest`.

## Review

Someone who did not write the fix let a node return with entries that had been given up, and found that [tombstones hid and overwrote them](../storage/tombstone-hides-entry.md). The replay over lost entries was only read, and no fault was found in it.
