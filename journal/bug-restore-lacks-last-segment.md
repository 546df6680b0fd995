# A restore of the metadata can lack the newest segment

Status: open.

## How it showed

Ten entries were acknowledged in a new segment, of which no storage node had read yet. The metadata was put back and [restored from the disks](../docs/operations.md#when-the-metadata-does-not-fit-a-disk). The log went on ten entries early, and nothing reported a loss.

## Cause

A storage node reads the manifests once a second and copies them once a second. A segment of the last two seconds may be in no copy. Its ledger is on the disks, but does not say at which index it begins.

## Fix

A node now also copies the manifests when it stops, which covers a clean stop if the log's writer is a storage node. A crash is not covered. The ledger's bytes stay in the folder `kept`.
If each ledger held its first index before any entry in it is acknowledged, the restore could list it again. That was not tried.

## Cost

None.

## Test

`OldMetadataTest.aSegmentOfWhichNoStorageNodeHasHeardIsRestoredToo` is expected to fail.
