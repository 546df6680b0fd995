# A snapshot that another history left in a voter's folder replaced the metadata

Status: open, and narrowed.

## How it showed

Found by a tester of the core promises, on real nodes. All nodes crashed, and one voter's folder was copied with `cp -a` over a folder that a trial cluster had used. The files of the same name were now the real ones, but a snapshot and a log of the trial were left.
They were of the same epoch, and further on in it. That voter won the election and sent the trial's tree to the two good voters. All nodes then exited, and the real metadata was lost (P14, P15, P72).

## Cause

Nothing tied ZooKeeper's snapshots and logs to the file `history`. A voter checked only their positions, which are the same numbers in all clusters, and then told the others its real history and its real cluster's id.

## Fix

A voter that starts now counts as damaged if its files contradict each other. It then copies the data from the others, and keeps its files in `voter.damaged-N`. There are two checks:

- The charter in its database must have the id in the file `identity`. That finds every snapshot of another cluster. A single voter leaves this check to its node, which is refused.
- Each position must have one time in all files. A leader gives each write a time, which is in the log, and in each entry that the write has made or changed. `MixedFiles` compares all logs with each other and with the loaded tree.
  That finds a log that overlaps the real ones, and the snapshot of a restore drill, which has the cluster's id. A drill registers its nodes as it begins, at positions that the real logs have too.

Neither check can object to files of one history. We did not use the digests that ZooKeeper keeps of its tree, since we could not show that they never give a false alarm, and one on all voters would stop the cluster.

## What is left

A drill's files still pass if they contradict nothing. The drill must be in an epoch whose number the real cluster has used too, and none of its entries may have been written at a position that the voter's real logs hold.
That can be so if the voter has caught up by a snapshot in that epoch, or has purged the logs of its beginning. A foreign log that begins exactly where the real ones end passes too.

A whole fix would list in `history` the snapshots and logs that the voter has written. That changes what nodes store and the order of their writes, and was not tried. Until then, restore a node only into an empty folder.

## Cost

A voter reads all its logs once more as it starts. If leftovers are in the folders of more than one voter, the voters wait until those are restored again, even if the leftovers would not have been loaded.

## Test

Both tests of `LeftoverFilesTest` fail without the fix. `DatabaseTest` has an overlapping log, and a write that is rightly logged twice. `DatabaseTest.soIsOneWhoseEntriesAreAllNewerThanTheLogs` is expected to fail.
