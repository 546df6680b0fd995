# A running voter did not notice that some of its files were deleted

Status: fixed.

## How it showed

Suspected by a tester of [the fix for an emptied folder](voter-files-deleted-unnoticed.md), and shown on real nodes by the fixer of storage. The snapshots of a running voter were deleted, or its open log. It went on, and `magpie status` stayed clean (P65).
After a crash of all in which another voter lost its disk, the cluster waited for `give-up` (P59). Nothing was lost.

## Cause

A running voter looked only for the file of its epoch, and for any one log.

## Fix

Twice a second, a voter compares its snapshots and logs with those that it saw last, apart from what it has purged. If one is gone, it begins a new log at its next write, and takes snapshots until one holds all that the older logs did.
A follower may need two, since it logs a write before it applies it. To restart and copy the data from the leader would lose the metadata if the same files were deleted on all voters.

## Cost

One or two more listings of a small folder twice a second. A file that is deleted within half a second of its creation, or of the voter's start, is still missed until the next start.

## Test

`DeletedFilesTest.deletedSnapshotsAreReplaced` and `aDeletedOpenLogIsReplaced` delete the files on all voters at once. Both fail without the fix.

## Review

A tester who did not write the fix deleted the snapshots, the open log, or all but the open log on three real voters at once, and crashed all a few seconds later. They came back each time. A single voter also survived the loss of all its logs.
The tester found a gap, which the code before the fix had too. If no log at all is left, the older check in `FailStopFiles.checkStillThere` restarts the voter before it can take a snapshot. On all three voters at once that lost the metadata, in all three runs.
That has [been fixed since](all-voter-logs-deleted.md).
