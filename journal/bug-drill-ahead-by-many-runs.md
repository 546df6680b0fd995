# A drill's metadata was believed once it was 64 runs ahead

Status: partly fixed.

## How it showed

A storage node had restarted more than 64 times in a copy of the cluster. When the copy's metadata replaced the real one, the real node did not object, and would have deleted its ledgers by the copy's manifests.

## Cause

A history lists 64 runs. A disk whose last run is older than those passed as merely old.

## Fix

Before a history drops the first of 64 runs, it stores them as a page of their own. A node whose last run is no longer listed looks it up there.

Each node has 256 pages, and the oldest is written over, so that a bookie which keeps failing cannot fill the metadata store. A disk that is more than 16,000 runs behind therefore still passes.
That takes half a day of restarts on a failing disk. To object instead would turn a cluster whose disks were all full for that long into one that waits for a restore.

## Cost

One more write in 64 starts of a bookie, and about 1 MB for each node at most.

## Test

`RestoreTest.theMetadataOfADrillIsNoticedAfterMoreRunsThanAHistoryLists` and `anOldDiskIsTakenAfterMoreRunsThanAHistoryLists`. `soIsThatOfOneWhichRestartedForHalfADay` shows what remains, and is expected to fail.

## Review

Someone else only read the fix, and found no fault. A page that is missing or has been written over lets a disk pass, as before, and raises no false alarm.
