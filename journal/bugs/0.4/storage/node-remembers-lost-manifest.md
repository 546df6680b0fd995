# A running node held on to manifests that the metadata had lost

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The metadata went back while a node ran on. If that node had seen a lost segment, its takeover of the log never ended, although a fresh node listed the segment again at once.
If it ran through a restore, it said that every copy of the newer entries was lost. Once the stored manifest had reached the version that it remembered, its next change wrote the old manifest back, and dropped acknowledged segments.

## Cause

A node keeps the newest manifest that it has seen, and ignored any with the same or a lower version. It keeps the logs' epochs, the guidance and the regions in the same way.

## Fix

A manifest with a lower version, or with other bytes under the same one, is read again after a vote. If that confirms it, the node forgets its own. So a change is always made to the manifest that is stored.

Too much in a node rests on epochs that only rise. So a node that finds a log's stored epoch below one that it has seen stops, and says that it should be started again and that nothing should be erased.
At first only a node that claimed or owned the log looked. One that merely watched went on ignoring new owners, drains and regions. Now each node compares all three whenever it reads them, as it does after each new connection,
and takes the stored value if the version is the same.

## Cost

One more read after a claim that is lost, and one more vote after a read of a manifest that was stale. A node that stops needs its supervisor to start it again, as the supplied unit does.

## Test

In `OldMetadataTest`, `aNodeThatHadSeenTheLostSegmentListsItAgainToo` and `aNodeThatRanThroughARestoreWritesNoOldManifestBack`. In `FormerVotersTest`, `aNodeThatRemembersWhatTheMetadataHasLostStops` and `aNodeThatOnlyWatchesStopsIfItRemembersWhatTheMetadataHasLost`.

## Review

The engineer who had found the bug ran both cases again, and read the fix for false alarms. A node forgets or stops only after a vote has confirmed the older state, so a lagging server cannot set either off.
A second reviewer put a voter's disk back under a node that only watched. That node never noticed, which is mended.

A third reviewer only read `Store.checkStillHas` for false alarms from absent entries, late answers and new sessions, and found none. Nothing deletes the entries that it checks, and the version is taken before the vote.
That reviewer also read the change to `putManifestBack`. It puts back the same manifest, and only no longer undoes other writes by accident, so its tests are as strict.
