# A store that stopped on a full disk never deleted what had expired

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Another program filled one node's disk to the last byte, and left its file there. The store stopped. The other nodes went on and trimmed all events, but this one kept its
copies of them, and said "No space left on device" for good.

## Cause

Only repair deleted ledgers, and repair begins once the store is open. Opening needs room, for the replay and for a new journal.

## Fix

Whenever a start fails on a disk without room, the node reads the manifests and deletes the files of the ledgers that no log needs. `Garbage` decides that for repair too,
with the same check that the metadata fits the disk. The next replay passes over those ledgers' records, so that it does not need the room again.

If another program keeps every disk full, no log has a writer and nothing expires. Magpie then has nothing that it may delete, and an operator must make room.

## Cost

Each failed start on a full disk reads all manifests, so once in three seconds.

## Test

`SpaceTest.aFullStoreThatCannotOpenStillDeletesWhatHasExpired` and `JournalReplayTest.aLedgerThatWasDiscardedWhileTheStoreWasClosedStaysDeleted`.

## Review

Someone else only read it, looking for a ledger that the journal, a takeover or a restore of the metadata could still need, and found none. A disk that has free bytes but no free inodes is not covered.
