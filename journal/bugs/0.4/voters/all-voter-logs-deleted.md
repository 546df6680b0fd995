# Deleting all logs of the running voters lost the metadata

Status: fixed.

## How it showed

Found by a tester of [the fix for partly deleted files](voter-loses-some-files.md). Every `log.*` file was deleted on three running voters, as a job that cleans up logs might do.
Each voter started again within a second, said that its log had holes, and waited for a copy that nobody had. Three bad disks are outside the promised faults, but the documents said that a running voter replaces deleted logs.

## Cause

Two checks answered the same fault differently. [The older one](voter-files-deleted-unnoticed.md) restarted a voter that had a log open but none in its folder, which dropped the last copy from memory. It ran before the newer one, which takes a snapshot.

## Fix

Only a missing file of the epoch now restarts a voter. An open log with none in the folder counts as a vanished file, so the voter begins a new log and takes a snapshot.
That test was moved and not dropped, because it finds what comparing two listings misses: a sole log that is deleted before any listing has seen it.

## Cost

None in speed. The voter's disk is whole again only after its next write and the snapshot. If all voters crash before then, the metadata is still lost, and so it is if their whole folders are emptied at once.

## Test

`DeletedFilesTest.theLogsAreReplacedWhenAllAreDeleted` fails without the fix. The tester's case was run again on three real nodes, which stayed well and then survived a crash of all.

## Review

A tester who did not write the fix ran 13 rounds on three real voters under load, each of which ended with a crash of all. On all voters, the logs were deleted once, 25 times in a row, or together with the snapshots, eight seconds before the crash.
In nine rounds one voter lost its logs under 1.5 s before the crash, in five of them while another was down. The cluster came back each time, and a replay held all 986 confirmed events exactly once.
The change to `DeletedFilesTest` only splits a helper, so the tests are as strict as before. Nothing was found.
