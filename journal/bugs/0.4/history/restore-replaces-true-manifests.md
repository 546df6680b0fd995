# The documented restore could replace the true manifests

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A review followed [the restore](../../../../docs/reference/recovery.md#when-the-metadata-does-not-fit-a-disk) after a cluster had been mixed up with its drill, and lost acknowledged entries in three ways.

1. Two nodes were away while the others replaced a drill's metadata and went on. When they returned, their restore put their stale manifests over the current ones.
2. A node that had not run in the drill restored first. It left the drill's manifests standing, and kept the others from replacing them.
3. One node was given its disk from the drill. Its manifests had higher ledger ids, and replaced those that all other disks agreed with.

## Cause

Each node decided from its own marks alone how to restore, and manifests were compared only by their newest ledger id.

## Fix

1. The node that replaces another branch's manifests notes in the metadata which nodes were away. The drill's marks for those nodes no longer count against the manifests.
2. A node that finds the metadata merely old waits for those that find it to be another branch's.
3. Unless two machines object, a restore may only add to a log. It is refused if it would take out a segment, or entries that two members have recorded as synced.

If two machines object that the metadata is old, the manifest with the higher open ledger still wins. A drill's disk on one of them is then a second fault, and is not told apart.

## Cost

Each mark reads the objections too. The metadata has a new kind of objection.

## Test

In `RestoreTest`: `nodesThatReturnAfterARestoreDoNotUndoWhatCameSince`, `aNodeThatTookNoPartInADrillDoesNotLetItsManifestsStand` and `oneDiskOfADrillReplacesNoManifest`.

## Review

Someone else read the fix and ran its tests, and made no new attack on it.
