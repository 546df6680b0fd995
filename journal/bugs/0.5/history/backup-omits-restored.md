# A backup never got windows that were restored after its first run

Status: fixed.

## How it showed

An outside test of the operator's tools backed a new cluster up once, restored into it, and backed it up again. Every run exited with 0, but the next cluster had 500 of 1,000 events, in 3 of 3 runs.

## Cause

Each run began after the folder's newest window. That assumes that a cluster's past never grows.

## Fix

Each run fetches what the cluster has and the folder does not cover, wherever it lies: see [the design](../../../decisions/history/backup-by-comparing.md). The hour that both clusters share is fetched again, since it now covers more.

## Cost

Three searches by halving in each run, of some 20 to 30 requests each.

## Test

`BackupTest.itFetchesWindowsThatWereRestoredOrHaveReturnedSinceItsLastRun`. With the commands of 0.4.0 it got 8 of 22 results. The folder that they left is kept, and another test restores it and fills its gaps. The tester's script no longer shows the bug.
