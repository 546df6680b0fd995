# A storage node copied another branch's manifests over its own

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected by reading, and then shown. The metadata of a restore drill appeared under running nodes, which stopped before their next mark. The restore from their disks then put the drill's manifests back, and the log's true entries were gone.

## Cause

A node copied the manifests that it had seen when it stopped, and also when it could not reach the metadata for a mark. In neither case had it checked that the metadata fits its disk.

## Fix

It now copies only manifests that it had seen before a check that passed. The copy at a stop is gone, since [the tails](../history/restore-lacks-last-segment.md) cover the last segments.

## Cost

None.

## Test

`RestoreTest.aManifestIsNotCopiedToDiskUnchecked`.

## Review

Someone else read the fix and ran its tests, and made no new attack on it.
