# A restore of the metadata can lack the newest segment

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Ten entries were acknowledged in a new segment, of which no storage node had read yet. The metadata was put back and [restored from the disks](../../../../docs/reference/recovery.md#when-the-metadata-does-not-fit-a-disk). The log went on ten entries early, and nothing reported a loss.

## Cause

A storage node reads the manifests once a second and copies them once a second. A segment of the last two seconds could be in no copy. Its ledger was on the disks, but did not say at which index it begins.

## Fix

A first attempt copied the manifests once more when a node stopped, which did not cover a crash. Now no entry counts in a segment until two members have synced
[the manifest's tail](../../../../docs/design/storage.md#segments-that-the-metadata-has-lost), and the restore adds the segments of those tails to the copied manifests.

## Cost

That of [the tails](../storage/second-line.md).

## Test

`OldMetadataTest.aSegmentOfWhichNoStorageNodeHasHeardIsRestoredToo`.

## Review

Someone else read the fix and ran its tests, and made no new attack on it.
