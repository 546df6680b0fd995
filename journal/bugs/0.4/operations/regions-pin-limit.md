# Replacing the list of regions froze their limit

Status: fixed.

## How it showed

Found by a tester of the operator's tasks, by reading. After `regions fix` or `regions open` without `--limit`, a change of `region_limit` had no effect.

## Cause

The command, and `PUT /v1/regions` too, filled a missing limit in with the present one. That was then stored as the operator's choice.

## Fix

A limit that is left out now stays out, all the way to the stored entry. A cluster whose limit was frozen before keeps it until `--limit` changes it.

## Cost

None.

## Test

`MetadataTest.theConfiguredRegionLimitStillCountsAfterTheListWasReplacedWithoutOne`.

## Review

A tester who did not write the fix ran `regions fix`, `open` and `retire` and `PUT /v1/regions` without a limit on three real nodes, and restarted them with another `region_limit`. The new limit counted, and one from `--limit` outlasted a further change.
A list beyond the configured limit got 400. The changed tests only follow the new signature and are as strict, by reading.
