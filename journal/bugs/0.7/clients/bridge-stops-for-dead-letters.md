# While its dead-letter topic was away, the bridge left windows empty and unmarked, and then exited

Status: fixed in 0.7. It waits, and says that it is behind.

An outside test of the connectors stopped the broker with that topic's one replica. For two minutes 22 windows were complete and empty. Then the bridge exited.

## Cause

A plan is settled only once its bad records are copied, and every failure of that was fatal. The bridge sends no watermarks, so its silence affirmed the windows.

## Fix

A failure that Kafka calls retriable is tried again for as long as it takes. After a second of waiting, `HeldUp` sends empty batches with a watermark that stays behind, and states the records that wait in Kafka.
The first fix stated only those that it had read, at most 5,000. An outside test of it found windows of 900,000 events unmarked, which lacked 90,000.

The partition still waits. To go on without the copy would lose it in a crash, unless each mark also named the copies that are owed.

## Cost

One thread for each plan that has bad records, while they are copied. The first window can pass unmarked if it ends before the first notice.

## Tests

`DeliveryTest.aPartitionOutlastsItsDeadLetterTopicAndSaysMeanwhileThatItIsBehind`.
