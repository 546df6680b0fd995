# A voter whose logs overlapped led with metadata that had gone back

Status: fixed.

## How it showed

Found by a tester of the core promises, on real nodes. With all nodes stopped, one voter's folder was copied over that of another, which was not emptied first. The donor's one long log reached the end, and two of the other's own logs lay inside it.
That voter won the election with old documents at the latest position. No log was served for over 90 s, and `magpie status` blamed the two good nodes (P14, P59, P66). Emptying the voter's folder mended it, and nothing was lost.

## Cause

ZooKeeper applies every log in turn, so the short ones put old writes over newer ones. `Database.hasHoles` passed over each write that was not beyond the highest so far. All files were of the true history, so [the check for foreign files](bug-leftover-snapshot-replaces-metadata.md) finds nothing here.

## Fix

`hasHoles` now follows the writes in the order in which they are applied. Once they go back, they must go on from there without a gap, up to the highest. Otherwise the voter is damaged, and copies the data from the others.
An overlap after which all writes follow again is harmless, just as replaying a log over a snapshot that already has some of its writes is.

## Cost

None.

## Test

`DatabaseTest.aLogThatLiesInsideAnotherUndoesTheWritesAfterIt` and `soItDoesIfOnlySomeOfThemFollowAgain` fail without the fix. `butNotIfAllOfThemDo` is the harmless overlap.
