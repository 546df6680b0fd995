# The bridge passed over deleted records of an added partition in silence

Status: fixed.

Found by a tester of the clients.

## How it showed

While a bridge was down, its topic got another partition with 100 records, and Kafka deleted the first 60. The next bridge saved 40 and said nothing, where [the guide](../../../../docs/guide/kafka.md) promises that it stops and says which are gone (P81).

## Cause

An added partition began with the oldest record that it still had. Without `--since`, the marks did not even note how many partitions the topic had at first.

## Fix

The group's beginning always holds the number of partitions, and a later partition begins at offset 0. If that record is gone, the fetch fails, and the bridge stops as it does for any other partition.

## Cost

A bridge without `--since` also reads all of the group's offsets at each rebalance. The marks of 0.2 and a reset of all offsets name no number, which took [another fix](bridge-purge-after-reset.md).

## Test

`BeginningTest.anAddedPartitionIsNotBegunBehindRecordsThatWereDeleted` failed before the fix, with and without `--since`.

## Review

A tester who did not write the fix repeated the case on a real broker, also with marks of the build before the fix. The bridge stopped and named the partition. Once that offset was set, it saved the other 40 records, and none twice.
If the group's offsets had been reset before the partition was added, the fix as it was reviewed still saved 40 of 100 and said nothing, in both runs.
