# A new owner whose takeover keeps failing holds its log for 12 s

Status: open.

## How it showed

In `audit/drills.py certificates --seed 5204`, at commit a0aa280e, a node's certificate ended just after it had been handed five groups. Its old connections lived on, and new ones failed.
It could not open those logs, and kept them for about 12 s. With that one node at fault, results were partial and one took 13.5 s. Nothing was lost or wrong.

## Cause

A takeover that fails counts as a stall at once only if the owner does not reach the log's storage nodes. Otherwise it counts after 12 s, since the cause is most likely the storage that all nodes share, and moving the log would then start a fight.
Results become partial after 8 s. The simulation shows the same outcome when one node's takeovers are made to fail. That it was the cause in the drill is read from the nodes' logs.

## Fix

None has been tried yet. One standby could be given a try after a few seconds, with the longer wait only if that one fails too.

## Cost

None.

## Test

`FailingRecoveryScenariosTest.aNewOwnerWhoseTakeoverKeepsFailingMakesNoResultPartial`, which is expected to fail.
