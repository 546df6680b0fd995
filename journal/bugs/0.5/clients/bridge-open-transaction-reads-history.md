# With `--since now`, an open transaction brought a partition's history into the present

Status: fixed. Found by an outside test of 0.4.0's public interfaces.

## How it showed

One producer had a transaction open. Another wrote 5,000 records five seconds before the bridge started. When the transaction ended, all of them counted in the present, in 2 of 2 runs.

## Cause

The bridge asked its consumer where a partition ends. That reads only committed records, so it gets the offset of the oldest open transaction. The search by time stops there too, so `--since TIME` had the same fault.

## Fix

Both questions go through the admin client, with `READ_UNCOMMITTED` (`LogOffsets`).

## Cost

What an open transaction wrote before the start is history, although it is committed later. Only its later records count.
At its start with `--since now`, a bridge now waits up to 15 s for a partition without a leader, and not 2 s, before it goes by timestamps alone.

## Test

`KafkaBridgeIT.aNewGroupSkipsTheHistoryBehindAnOpenTransaction`. With `READ_COMMITTED` put back, it saved 51 records in place of 20. The first case, run again, counted the 30 new records and no old one.
