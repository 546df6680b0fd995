# An upgrade within one format forgot the cluster's time

Status: fixed.

## How it showed

Found by a tester who attacked [the fix for a lost leap](last-witness-drops-leap.md), which caused it. A cluster of commit 5db7ae8c leapt by twenty minutes, its clocks were put right, and all nodes were stopped and upgraded. The time went back by those twenty minutes.

## Cause

That fix gave the file `time` a second line, and took a file with one line for absent. The format was still 8, so the folders were accepted, and no voter remembered the time.

## Fix

A file with one sound line tells the time, and no timeline.

## Cost

None.

## Test

`TimeFileTest.theFileOfAnEarlierBuildTellsTheTime` fails without the fix. `aDamagedFileTellsNothing` had listed that very file as damaged, and now lists two one-line files that really are. The same upgrade on real nodes kept the time.

## Review

A tester who did not write the fix reran the case once on three real nodes. After a clean stop of the earlier build, the new one kept a time that was twenty minutes ahead of the clocks.
`TimeFileTest` no longer lists a whole first line as damage, which is the point of the fix.
