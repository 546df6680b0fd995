# One bad block kept a voter from serving

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

If an older snapshot of a voter could not be read, the voter served for two seconds, failed, and started again, for ever. If the bad block was in `identity`, `voters` or `voter-runs`, the node exited at every start.
Wrong bytes in the same files healed by themselves.

## Cause

Only a wrong checksum counted as damage. An error from the disk was passed up, at each start or at each purge.

## Fix

A file that opens but cannot be read counts as damaged. A failure to open one is still passed up, since a lack of rights or of handles says nothing against the file.

## Cost

None.

## Test

`DamagedVoterTest.smallFilesWithBadBlocksCountAsDamaged` and `DatabaseTest.anOldSnapshotThatCannotBeReadFailsNoPurge`. Both stand in for the bad block with a file whose reads fail.

## Review

The engineer who had found the bug ran the same cases again, with an I/O error from each of seven files in turn and from an old snapshot. The voter healed each time.

Another engineer only read the fix, and found no fault. An unreadable file now takes the same path as one with a wrong checksum.
