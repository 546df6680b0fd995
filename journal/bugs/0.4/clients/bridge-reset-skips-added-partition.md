# After a reset of the offsets, `--since now` skips records in an added partition

Status: fixed.

Found by a tester of [the fix for upgraded bridges](bridge-upgrade-skips-added-partition.md).

## How it showed

On a real broker, a bridge was stopped, its group's offsets were reset from outside, and a partition with ten records was added. A bridge with `--since now` then neither saved nor counted those ten (P81), in both runs.
All were saved without the reset, and also if a bridge had run between the reset and the new partition.

## Cause

The group's beginning is kept in its marks, and a reset replaces them with bare offsets. The bridge then takes its own time, and the partitions that the topic has by then.

## Fix

Kafka then holds the same as for a group whose operator has set only some partitions' offsets, and wants no history from the others. The bridge cannot know which is meant, so it no longer guesses.
If a group has only offsets that were set from outside, and some partition has none, a bridge with `--since` commits nothing and exits with 2. It names those partitions and the two ways on: set their offsets too, or start once without `--since`.

Every bridge refuses, also one that was given only partitions with offsets. Otherwise its marks would note a beginning, by which the next bridge would skip the records.
A `--since` with a time is refused like `now`, because the records of an added partition [can have older timestamps](bridge-added-partition-old-timestamps.md).

To read such a partition whole would need no operator. But it could bring a whole history into the present window, and that cannot be undone.

## Cost

An operator who sets only some partitions' offsets of a new group must now set the others too, where `--since` used to stand in for them. A reset of all partitions, or one that leaves any mark of a bridge, works as before.

## Test

`BeginningTest.aPartitionThatWasAddedAfterAResetIsNotPassedOverInSilence` failed before the fix.
`anOffsetThatWasSetFromOutsideBringsNoHistoryIn` expected a bridge to begin at `--since` in this very state. It now expects a refusal that commits nothing, and that no history is read once the other offset is set.
On a real broker, the case that showed the bug is refused with `now` and with a time, and all 20 records are saved after one start without `--since`.

## Review

A tester who did not write the fix repeated the case on a real broker and three nodes. The bridge exited with 2, both with `now` and with a time. One start without `--since` saved the 20 records. A partition that was added after that was read whole with `--since now`, and no history came in.

The changed `anOffsetThatWasSetFromOutsideBringsNoHistoryIn` is as strict as before. It no longer allows a start in that state, and it also checks that nothing is committed. It fails if the bridge reads such a partition whole instead.
