# A query called restored windows `before_first`

Status: fixed.

## How it showed

Two testers saw that `/v1/query` gave this reason for windows whose results and rollups were served.

## Cause

Queries never asked whether a backup had been restored.

## Fix

They do now, and list those windows as `expired`, since their events are gone.

## Cost

A query that begins before the cluster's first window [needs the voters](cut-off-node-denies-restore.md#the-second-fix-ask-the-voters), unless the node knows of a restore.

## Test

`RestoreScenariosTest.aQueryDoesNotPlaceRestoredWindowsBeforeTheFirst`. It failed with the fix taken out.
