# A bridge with other `--field` options lost the records of an inherited batch

Status: fixed. Found by an outside test of the clients and connectors.

## How it showed

A topic had 50 records with `merchant` and 50 with `account`. A bridge was killed while its saved batch awaited the receipt, and was started again with `--field merchant=/account`.
The new records were in no result and not in the dead-letter topic, and the old ones were in both, in 2 of 2 runs.

## Cause

A plan named offsets, but not how they were read. The heir made other events of them, and sent those under the same name. The bridge says that its tries may differ, because of compaction, so the cluster took this for a retry.

## Fix

The mark holds the fields, and a plan is always read by those. `Delivery` no longer has any of its own.

| Option | Verdict |
|---|---|
| A hash of the fields, and a stop if it differs | A rebalance drops the batches under way, so a rolling change would stop the new bridges under any load. Not built. |
| Withdraw the inherited plan | A withdrawal needs the same events, and so the old fields. Not built. |
| The fields in the mark | Chosen. |

A halved plan had the same fault in another place. Its bad records are noted as spent, also behind its new end, and other fields could take them for saved. So the old fields hold up to the last spent record, and a plan ends there.

## Cost

A broker takes a mark of 4,096 characters, so the `--field` options may now take only 600 bytes together. More are refused at the start.

## What remains

A plan of 0.4.0 names no fields, and is read by the heir's. A later release that judges records differently under the same fields must note that in the mark too.

## Test

`DeliveryTest.anInheritedPlanIsReadByTheFieldsOfTheBridgeThatMadeIt` and `aBadRecordBehindAHalvedPlanIsSetAsideThoughOtherFieldsCouldReadIt`. Both failed when the heir was made to use its own fields again. `LaneTest.theLargestMarkFitsACommit` guards the size.
The first case, run again, saved the 50 old records and set the 50 new ones aside.
