# After an upgrade, `--since now` skips records in a partition that was added meanwhile

Status: fixed.

Found by a tester of the fixes to the clients.

## How it showed

A bridge of an earlier build fed a topic from a real broker with `--since now`, and was stopped. The topic got a second partition with ten records, and a bridge of this build was started with the same options.
In both runs those ten were neither saved nor counted (P81). If this build had begun the group, or had once opened it before the partition was added, all were saved.

## Cause

[The group's beginning](bridge-added-partition-old-timestamps.md) is kept in its marks, and those of earlier builds lack it. `Membership.beginning` then takes the new bridge's own time, and the number of partitions that the topic has by then.
So this is what remains of [an older bug](bridge-since-now-skips-records.md).

## Fix

Beside a mark of an earlier build, a partition without an offset begins at its start. That build committed each partition as soon as it could, so such a partition is almost always a new one.

A group whose offsets were all set from outside has no mark, and [could still skip an added partition](bridge-reset-skips-added-partition.md).

## Cost

If the earlier build never got to commit one of the topic's first partitions, that one's history is now read, although `--since` would have passed over it. No record counts twice by that.

## Test

`BeginningTest.aPartitionThatWasAddedToTheGroupOfAnEarlierBuildBeginsAtItsStart`.

## Review

A tester who did not write the fix ran it with a real broker and real nodes, always with `--since now`. The case that showed the bug now saves all 20 records.
An earlier build's group with two idle partitions brought none of their history in, and two partitions that were added later were read whole, one with records an hour old.
Under load, an earlier build's bridge and then two of this build's were killed, and a partition was added after each kill. All 1,891 records were saved exactly once. The case under "Cost" was only read.

The test lost only its mark as expected to fail, so it is stricter than before. It fails without the fix and passes with it.

**One case still loses records**, and the fix did not cause it. A bridge is stopped, all of its group's offsets are set from outside, a partition is added and gets ten records, and the bridge is started again.
In both runs those ten were neither saved nor counted. Without the reset, or with a bridge run between the reset and the new partition, all were saved.
"Fix" calls such a group new, but [the guide](../../../../docs/guide/kafka.md) says that only of a group without any offsets, and promises that an added partition is read from its start.
