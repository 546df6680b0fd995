# After a reset of the offsets, the bridge passed over deleted records of an added partition

Status: fixed.

Found by a tester of [the fix for added partitions](bridge-added-partition-deleted-records.md).

## How it showed

On a real broker, a bridge was stopped and its group's one offset was reset. The topic then got another partition with 100 records, and Kafka deleted the first 60.
A bridge without `--since` saved 40 and said nothing, in both runs, where [the guide](../../../../docs/guide/kafka.md) promises that it stops and says which are gone (P81).

## Cause

A reset wipes out how many partitions the topic had when the group began. The bridge then took the present number, so the added partition counted as one of the first, and began with the oldest record that it still had.
The marks of 0.2 hold no such number either, and had the same effect.

## Fix

If a group has offsets but no note of its beginning, any partition without an offset may have been added, and begins at offset 0. If that record is gone, the bridge stops and names the partition.
The marks keep this, so it also holds for a bridge that gets the partition later.

## Cost

An operator who sets only some partitions' offsets of a new group gets that stop too, if Kafka has deleted the first records of another. Setting that one's offset ends it.

## Test

`BeginningTest.aPartitionBesideAResetOffsetIsNotBegunBehindDeletedRecords` failed before the fix. So did `oneBesideTheMarkOfAnEarlierBuildIsNotBegunBehindDeletedRecords`.
That one replaces `soDoesOneBesideTheMarkOfAnEarlierBuild`, which expected the silent start at offset 60 in the same state, and so held the bug in place.
In the tester's case, the bridge now exits with 1.

## Review

A tester who did not write the fix looked for needless stops and doubled records on a real broker, and found none. The cases were a new group of two bridges on a topic whose first records were deleted, a reset followed by an added partition, another added partition with `--since now` after that, and an upgrade from deac6ddc with an added partition.
The stop that is named as the cost came as described, and setting the partition's offset ended it. The marks of 0.2 were only read about in the code, and not tried.

The replaced test is as strict as the old one. It checks one exact offset in the same state, and 0 is the one that cannot pass over records in silence. `aPartitionThatWasThereFromTheFirstBeginsWithWhatItStillHas` still demands offset 60 of a new group.
