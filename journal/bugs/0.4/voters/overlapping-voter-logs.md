# A voter whose logs overlapped led with metadata that had gone back

Status: fixed.

## How it showed

Found by a tester of the core promises, on real nodes. With all nodes stopped, one voter's folder was copied over that of another, which was not emptied first. The donor's one long log reached the end, and two of the other's own logs lay inside it.
That voter won the election with old documents at the latest position. No log was served for over 90 s, and `magpie status` blamed the two good nodes (P14, P59, P66). Emptying the voter's folder mended it, and nothing was lost.

## Cause

ZooKeeper applies every log in turn, so the short ones put old writes over newer ones. `Database.hasHoles` passed over each write that was not beyond the highest so far. All files were of the true history, so [the check for foreign files](leftover-snapshot-replaces-metadata.md) finds nothing here.

## Fix

`hasHoles` now follows the writes in the order in which they are applied. Once they go back, they must go on from there without a gap, up to the highest. Otherwise the voter is damaged, and copies the data from the others.
An overlap after which all writes follow again is harmless, just as replaying a log over a snapshot that already has some of its writes is.

## Cost

None.

## Test

`DatabaseTest.aLogThatLiesInsideAnotherUndoesTheWritesAfterIt` and `aLogInsideAnotherUndoesTheWritesAfterItIfOnlySomeOfThemFollowAgain` fail without the fix. `aLogInsideAnotherUndoesNoWritesIfAllOfThemFollowAgain` is the harmless overlap.

## Review

A tester who did not write the fix looked for false alarms, of this check and of the one for foreign files. Three real voters under load were set to take a snapshot after at most 20 writes, and met 90 kills, stops, pauses, cuts, broken connections and crashes of all.
No voter called itself damaged, and all 13,879 events with receipts were replayed once. Some 35 more faults included old and empty folders, a backup that was copied over the voter's own later files, and old logs that were cut short.
None led to a false alarm either. Most of those runs were stopped before their replay. Three handovers, each followed by a crash of all, held too, and `PowerCutIT` and `FullVotersIT` passed.
