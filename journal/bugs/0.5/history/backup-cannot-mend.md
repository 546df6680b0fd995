# A backup could not mend files whose windows the cluster still had

Status: fixed.

## How it showed

Testers left five leads. A damaged hour was not mended once the cluster folded it by another tree. Another zlib might mend nothing. A missing file that was due for deletion failed the run.
A folder in a file's place gave only "Is a directory", and a manifest that holds `null` a stack trace.

## Cause

Mending demanded the same gzipped bytes, and the other cases were not handled.

## Fix

A damaged or unreadable file covers nothing, so its windows are fetched like any others. It leaves the manifest only once sound files cover all that it did. Until then a copy can be put back, and the rest is saved beside it.
A file of summaries from 0.4.0 that is damaged before this release has read it has unknown gaps. It goes if it comes back with the same bytes, or if all that it spans is covered.

## Cost

None was measured.

## Test

In `BackupTest`: `damagedHistoryIsMendedEvenIfTheClusterNowFoldsItOtherwise` and `aDamagedFileStaysListedUntilAllOfItIsReplaced`, which failed with the commands of 0.4.0, the first already at the missing file. `aManifestThatHoldsNullIsCalledDamaged` was not run against the old code.
