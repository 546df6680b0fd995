# A snapshot that another history left in a voter's folder replaced the metadata

Status: fixed.

## How it showed

Found by a tester of the core promises, on real nodes. All nodes crashed, and one voter's folder was copied with `cp -a` over a folder that a trial cluster had used. The files of the same name were now the real ones, but a snapshot and a log of the trial were left.
They were of the same epoch, and further on in it. That voter won the election and sent the trial's tree to the two good voters. All nodes then exited, and the real metadata was lost (P14, P15, P72).

## Cause

Nothing tied ZooKeeper's snapshots and logs to the file `history`. A voter checked only their positions, which are the same numbers in all clusters, and then told the others its real history and its real cluster's id.

## First attempt

A voter that starts now counts as damaged if its files contradict each other. It then copies the data from the others, and keeps its files in `voter.damaged-N`. There are two checks:

- The charter in its database must have the id in the file `identity`. That finds every snapshot of another cluster. A single voter leaves this check to its node, which is refused.
- Each position must have one time in all files. A leader gives each write a time, which is in the log, and in each entry that the write has made or changed. `MixedFiles` compares all logs with each other and with the loaded tree.
  That finds a log that overlaps the real ones, and the snapshot of a restore drill, which has the cluster's id. A drill registers its nodes as it begins, at positions that the real logs have too.

Neither check can object to files of one history. We did not use the digests that ZooKeeper keeps of its tree, since we could not show that they never give a false alarm, and one on all voters would stop the cluster.

That left a hole. A drill's files passed if they contradicted nothing, as when the voter's real logs held no position at which the drill had written an entry. So did a foreign log that began exactly where the real ones ended.

## Fix

A voter keeps a file `inventory`, which lists each of its snapshots and logs by its name and a mark of its content: the checksum of a snapshot, or the time of a log's first write.
A backup that is copied over a folder brings its own inventory along, so the leftovers are not listed. A voter that has loaded a file which is not listed counts as damaged.

An alarm on all voters at once would stop the cluster, so the check is built to raise no false one:

- A file is listed, and the list is synced, before the file gets its name. A crash in between leaves a listed file that does not exist, which means nothing. If a file replaces one of the same name, both are listed.
- If the list cannot be written, as on a full disk, the file is not made, and the voter stops as after any failed write.
- Only the files that were loaded are checked. A purged one may return, after a power cut or from a backup that only ever adds files.
  A tester of this fix found that it at first also checked the last log before the snapshot, even if nothing was loaded from it. That kept the voters waiting after such a restore.
- A voter whose list is missing or damaged takes the files that it finds for its own. The two checks of the first attempt still hold then.

We considered writing the epoch's mark into the files themselves. But a log spans epochs, and a voter's chain drops old epochs and those that came to nothing, so a true file could have seemed foreign.

## Cost

Each snapshot and each new log costs one more small file, and two more syncs. An election or a start makes up to two such files on a voter. A voter reads all its logs and its newest snapshot once more as it starts.
If leftovers are in the folders of more than one voter, the voters wait until those are restored again.

## Test

`LeftoverFilesTest.anotherClustersSnapshotDoesNotPassAsOurs` and `theSnapshotOfADrillDoesNotPassAsOurs` fail without the first attempt. `DatabaseTest.aSnapshotWhoseEntriesAreAllNewerThanTheLogsIsForeign` was expected to fail after it.
The tests that follow it in that class have a foreign log, crashes before a listed file is made, a list that cannot be written, and a lost one.

## Review

A tester who did not write the fix looked for false alarms on real nodes under load, with three voters and with one. There were 33 power cuts of all nodes, made by shutting ext4 down without a flush,
and 22 of them were aimed at the writing of an inventory or a snapshot. There were also four kills of all, three times when all voters' disks were full, three handovers with a crash of all after each, and restores of running and of stopped nodes. None raised an alarm or lost an event.

Two other cases kept the whole cluster waiting. One was the backup that only adds files, taken before and after all disks had been replaced, and it passes since the correction above.
The other was a rollback: an earlier build of format 7 left the inventory stale, so all voters objected to its files once the newer build ran again. The format has since been raised to 8, so such a build no longer starts on these folders.
Another tester checked that on four real nodes, in both directions. Each node exited with the reason and changed no file, and the cluster then ran again under its own build with all its events.
A node of the other format with an empty folder exited too. It left only its lock, and an empty database if it was a voter.

The tester did not repeat the restore drill itself, and only read the changes to the tests, which are as strict as before.
