# After Kafka had lost a partition's last records, the bridge skipped as many new ones

Status: fixed. Found by an outside test of 0.4.0's public interfaces.

## How it showed

A bridge saved 300 records and was stopped. The broker was killed, lost the last 100, and took 300 new ones. Only 200 of those counted, with no warning, in 2 of 2 runs.

## Cause

An offset names a record only together with its leader epoch. The mark had none, so Kafka's client could not check it. A running bridge did stop, but skipped the records when it was started again.

## Fix

The mark holds the latest epoch that was read, or for a new group that of the partition's end. The bridge seeks with it, and the client then asks the leader where that epoch ended.

That checks the log only up to a plan's start. If the loss begins inside the plan, new records would go under a name that may be saved already, and be lost. So a record of a later epoch, at an offset that is planned or spent, is a sign of the loss too.

The bridge then stops, and names the offset at which the new records begin. If only records that it had not yet planned are lost, it joins afresh and reads on.

| Other option | Why not |
|---|---|
| Go back to that offset by itself | A producer may send the lost records again, which would then count twice. Only the operator knows. |
| Seek to the plan's end first, and wait for the client's check | One partition without a leader would hold up all others. |

Neither was built.

## Cost

One request to the leaders after each rebalance. It was not measured.

## What remains

A mark of 0.4.0, or an offset that was set from outside, has no epoch until the next record is read. A loss after which Kafka keeps the same epoch cannot be seen.

## Test

`BeginningTest.theNextBridgeHasKafkaCheckThatTheLogStillLeadsToItsOffset`, `aLostTailStopsTheBridgeOnlyIfItsMarkLiesThere` and `LaneTest.newRecordsAtThePlansOffsetsAreNotSentUnderItsName`. Each failed with its check taken out.
In the first case, run again, the bridge stopped and named offset 200. With the log left whole, all 300 new records counted. No test in CI cuts a real broker's log.
