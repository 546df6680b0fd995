# A rollup calls a lost window `not_stored`

Status: open.

## How it showed

Found by a tester of the operator's tasks. After two disks were lost and given up, rollups were rightly `partial` and named the lost windows. But they gave the reason `not_stored`, which means that the window has a result (P48).

## Cause

`Archive` treats a lost entry like a summary that was never stored. A gap in a stored block lists shards, and has no other reason.

## Fix

None, and none was tried. It needs a new reason in the API, and either a new field in stored blocks or a read of each such window's result for every answer.

## Cost

None.

## Test

`GivenUpScenariosTest.aRollupDoesNotSayThatALostWindowHasAResult` is expected to fail.
