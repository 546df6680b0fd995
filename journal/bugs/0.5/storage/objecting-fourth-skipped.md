# A fourth member that objected to the metadata was taken for absent

Status: fixed. Found by a tester of [the spare copy](../../../decisions/storage/spare-copy.md), on four real nodes.

## How it showed

One of three voters was down. The other two and the fourth node gave a receipt, all crashed, and those two voters' disks lost their last seconds. All four started, and the window was published as `complete` with none of its 100 events.

## Cause

The metadata had gone back with the two disks, so the fourth node served nothing. One such objection stops no takeover, and its silence was excused after five seconds.

## Fix

A takeover does without the fourth member only if no node says that the metadata is older than its disk. That covers a witness too. A plain power cut leaves no such objection.

## Cost

Those logs wait until an operator [restores the metadata](../../../../docs/reference/recovery.md#when-the-metadata-does-not-fit-a-disk) or gives the node up. `status` names it.

## Test

`FourCopiesTest.aFourthWhoseDiskIsAheadOfTheMetadataIsAwaitedBeyondItsTime` enters the objection by hand, and failed before. In the tester's script, the cluster now waits and names that node.
