# A slow machine made `fold` report progress on three events

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`FileCommandsIT.foldPrintsOnlyResults` failed by chance, because `magpie fold` printed "folded 3 of 3 events".

## Cause

`Progress` spoke once two seconds had passed, however little there was to do, and a cold JVM on a busy machine can take that long.

## Fix

It now stays silent for the first 100,000 bytes or events. The test that failed is unchanged.

## Cost

None.

## Test

`ProgressTest`.

## Review

Someone else only read it, and found no fault.
