# A restore did not compare the events of the hours that it read back

Status: fixed. Only builds after 0.4.0 read hours back.

## How it showed

A reader of the code saw it. A test that puts another summary of the same hour into the restored log then got "done". No fault within the fault model is known to do that, since entries and summaries have checksums.

## Cause

`ReadBack.hours` checked only which windows an answer covers.

## Fix

It also compares each hour's events with the backup's. The hour in which the cluster began has the cluster's own events too, so there it only demands at least as many.

## Cost

The command reads the folder's history once more.

## Test

`RestoreCommandTest.itFailsIfTheClusterServesAnHourWithOtherEvents` failed without the fix.
