# An interrupted `migrate` waited for ever, since the others had left

Status: fixed. Found by an outside test of the operator's tools.

## How it showed

The command was killed on one of three voters while another copied the logs. The other two said "done" and exited. The second run on that voter then waited for a quorum for ever, in 2 of 2 runs. Nothing was lost.

## Cause

A node left once nobody *answered* that it was still busy. A silent node counted as done.

## Fix

A voter leaves only once it has heard that every voter and storage node is done. Questions and answers both name all that are known to be done. At first each node spoke only for itself, and a tester found that the second run then waited for a fourth node that had already left.

A note of "done" in each folder was turned down. One that is left from an earlier migration would [say so falsely](second-migrate-drops-data.md).

## Cost

The voters now wait for a machine that is lost for good. They name it, and the guide says to stop them then. A command that is killed after the others have heard it still finds nobody at its next run, and says that the nodes may be started.

## Test

`MigrateIT.theOthersWaitForAVoterOnWhichTheCommandWasKilled`.
