# A drill's voter took a real seat from an address that old files still listed

Status: fixed. Found by a tester of the changes to the voters. 0.4.0 does not have the rule that caused it.

## How it showed

A voter got a new machine, and the others' files kept its old address. Later a drill's copy of it started on the old machine while the real one was stopped. It joined the real cluster, 27 events of the drill were in the real replay, and the real node could not return.

## Cause

For [a rollout of new ports](../../open/port-change-strands-voter.md), a voter admits a stranger that its own file lists at that address. That took the file to be ahead of the seats, but it may be behind them.

## Fix

The file must have changed since the voter started. And the asker must list every voter where that file does. A drill lists none of the real voters, so it cannot.

## Cost

In a rollout, all files must have the same new list, as they do from `setup`.

## Test

`FormerVotersTest.aDrillDoesNotTakeASeatFromAnAddressThatOldFilesStillList` fails without the fix.
