# With `--since`, the bridge skipped old timestamps in an added partition

Status: fixed.

## How it showed

Found by a tester of the clients, who attacked [an earlier fix](bridge-since-now-skips-records.md) with a real broker. A partition was added, and got records whose Kafka timestamps were ten minutes old, as from a mirror that lags. Of 120 records, 100 were neither saved nor counted (P81).

## Cause

A partition without an offset began at the group's time, and Kafka looks a time up by the producers' timestamps. Those say nothing of when a record arrived.

## Fix

The group's beginning also holds how many partitions the topic had. A partition with a higher number has no history, and begins at its start.

Two other ways to lose an offset were thought through, but not run. If one partition's offset is gone, it begins where it first did, so its records count again and none is skipped. If all are gone, as after a week without a bridge or with a topic that was made anew, nothing tells the group from a new one. `docs/guide/kafka.md` says both.

## Cost

The mark's field `since_ms`, which was never released, has become `beginning`. A mirror that copies a history into an added partition has all of it counted.
A partition that the topic had from the first still begins by timestamps, so records with old ones are passed over if they come before a bridge has first opened it.

## Test

`BeginningTest.anAddedPartitionBeginsAtItsStartHoweverOldItsRecordsAre` failed before the fix. The tester's case now saves all 120 records.

## Review

A tester who did not write the fix used a real broker and three real nodes. All records were saved, also with old timestamps, when a topic grew under a running bridge, twice while the cluster was out of reach, and after this build had opened an earlier build's group.
Records [are still skipped](bridge-upgrade-skips-added-partition.md) if the topic grows before that. The changed `BeginningTest` keeps its old case under a new name and is as strict, by reading.
