# After an upgrade, `--since now` skips records in a partition that was added meanwhile

Status: open.

Found by a tester of the fixes to the clients.

## How it showed

A bridge of an earlier build fed a topic from a real broker with `--since now`, and was stopped. The topic got a second partition with ten records, and a bridge of this build was started with the same options.
In both runs those ten were neither saved nor counted (P81). If this build had begun the group, or had once opened it before the partition was added, all were saved.

## Cause

[The group's beginning](bug-bridge-added-partition-old-timestamps.md) is kept in its marks, and those of earlier builds lack it. `Membership.beginning` then takes the new bridge's own time, and the number of partitions that the topic has by then.
So this is what remains of [an older bug](bug-bridge-since-now-skips-records.md). By reading, the same happens after all of a group's offsets were set from outside.

## Fix

None has been tried. Beside a mark of an earlier build, a partition without an offset could begin at its start. That would bring in the history of a partition for which the earlier build had never committed.
Until then, leave `--since` out when upgrading a group that has begun.

## Cost

None.

## Test

`BeginningTest.aPartitionThatWasAddedToTheGroupOfAnEarlierBuildBeginsAtItsStart` is expected to fail.
