# Voters whose folders were emptied as they ran could found a new cluster

Status: fixed.

## How it showed

Found by a tester of the voters, who attacked [an earlier fix](voter-files-deleted-unnoticed.md). After two seats had passed on, the data folder of each running voter was emptied in turn, and each was shown as repaired. The next start of all found no quorum (P65, P59).
With all three seats passed on and today's voters in the configurations, they founded a new cluster instead. The nodes then stopped, with the advice to move their storage away as another cluster's.

## Cause

A node wrote `voters` only when the seats changed, and `identity` and `first-start` only when it first joined. It then remembered that it had, and never looked again.
Without `voters`, an heir took the seats from its configuration, and opened an empty database beside its own. Without `identity`, nothing kept it from founding a cluster there.

## Fix

These three files are now each a `KeptFile`, which remembers the bytes that were last read or written. Twice a second the node looks for them, and writes again any that is missing.
It does so on a thread of its own and tries again after a failure, so a slow or full disk holds nothing else up. It replaces no file that it finds, and deletes none.

Stopping the node when its files are gone would have been shorter. It was rejected, because a single voter's memory is then the last copy of the metadata.

The other small files need no such care. `time` is written every five seconds. `voter-runs` and the notes beside the database are written when the voter starts again, as it does when its database is gone.

## Cost

One more thread, and up to three looks at a file twice a second. No format changes.

A file that is damaged, and not deleted, still shows only at the next start. `lock` is not made again, so until that start only the ports keep a second process out of an emptied folder.

## Test

`DeletedFilesTest.aVoterReplacesTheDeletedFilesThatNameItsSeatAndItsCluster` fails without the fix. `KeptFileTest` covers a refused write, and what must be left alone.
The tester's two cases were run again on real nodes under load, once each. Both times the same cluster came back within 7 s of the crash of all, with every acknowledged event.

## Review

A tester who did not write the fix removed the whole data folder of each running voter in turn, after two seats had passed on, and repeated the case with three. The same cluster came back from a crash of all, with every event.
Voters and a node without a vote also rejoined when they were killed about a second after their folders were emptied. A node that is emptied as it runs and is then removed is now refused at its next start, and says that its folder must be emptied.
