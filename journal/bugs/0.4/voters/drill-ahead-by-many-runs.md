# A drill's metadata was believed once it was 64 runs ahead

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A storage node had restarted more than 64 times in a copy of the cluster. When the copy's metadata replaced the real one, the real node did not object, and would have deleted its ledgers by the copy's manifests.

## Cause

A history lists 64 runs. A disk whose last run is older than those passed as merely old.

## Fix

Before a history drops the first of 64 runs, it stores them as a page of their own. A node whose last run is no longer listed looks it up there.

At first each node had 256 pages, and the oldest was written over, so that a bookie which keeps failing could not fill the metadata store. A disk that was more than 16,000 runs behind then still passed, which takes half a day of restarts on a failing disk.
Now no page is written over, and a bookie that starts again within its process goes on with the token that it had. A copy of the cluster has processes of its own, so it still draws other tokens.

## Cost

One more write in 64 starts of a node, and about 60 bytes of metadata for each start, for good. A process that is restarted every five seconds adds 1 MB a day.

## Test

`RestoreTest.theMetadataOfADrillIsNoticedAfterMoreRunsThanAHistoryLists` and `anOldDiskIsTakenAfterMoreRunsThanAHistoryLists`. `theMetadataOfADrillWhichRestartedForHalfADayIsNoticed` has 16,500 runs, and `aBookieThatStartsAgainInItsProcessAddsNoRun` shows the bound.

## Review

Someone else only read the first fix, and found no fault.
A second reviewer only read the later one, for a resumed machine whose bookie restarts under the same token, and found none either.
