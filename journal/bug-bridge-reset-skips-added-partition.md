# After a reset of the offsets, `--since now` skips records in an added partition

Status: open.

Found by a tester of [the fix for upgraded bridges](bug-bridge-upgrade-skips-added-partition.md).

## How it showed

On a real broker, a bridge was stopped, its group's offsets were reset from outside, and a partition with ten records was added. A bridge with `--since now` then neither saved nor counted those ten (P81), in both runs.
All were saved without the reset, and also if a bridge had run between the reset and the new partition.

## Cause

The group's beginning is kept in its marks, and a reset replaces them with bare offsets. The bridge then takes its own time, and the partitions that the topic has by then.

## Fix

None has been tried yet. Kafka then holds the same as for a group whose operator has set only some partitions' offsets, and wants no history from the others. So the bridge cannot know which is meant, but it could refuse `--since now` in that state.
Until then, give `--since` a time, or leave it out, at the first start after a reset.

## Cost

None.

## Test

`BeginningTest.aPartitionThatWasAddedAfterAResetIsNotPassedOverInSilence` is expected to fail.
