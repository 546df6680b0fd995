# Storage believed metadata that had gone back in time

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Several faults made the voters adopt an older history, or that of a copy of the cluster. The manifests then lacked the newest segments. The next takeover
continued each log from an old end, windows were published again, and repair deleted the ledgers that no manifest listed.

## Cause

A storage node kept nothing with which to judge the metadata. At its start it even lifted the ledger counter above its own newest ledger, which hid the step back.

## Fix

Each storage node keeps [a history of marks](../../../../docs/design/storage.md#storage-does-not-trust-the-metadata) both in the metadata and on its disk, and objects if the metadata lacks
the disk's last mark. Takeovers check each member's mark themselves, and stop while two machines object. The node also keeps a copy of the manifests, from which an operator
can have them [restored](../../../../docs/reference/recovery.md#when-the-metadata-does-not-fit-a-disk).

Comparing the counter with the newest ledger would not do, because other nodes raise the counter. A plain count for each node would not tell a copy's disk from a later
state of the true one, so each run has a random token. That is what lets the cluster go on without a node that was given a drill's disk: the metadata shows that the node has run here with another disk.

At first that was all, and a step back that undid no mark still lost a segment of the last second. The fault was to learn of segments by a timer. Now the writer has two members sync
[the manifest's tail](../../../../docs/design/storage.md#segments-that-the-metadata-has-lost) before an entry counts in a new segment, and a takeover asks for those tails and lists the lost segments again.
The members could have waited for a mark instead, but appends would then wait for the voters, and a member that is cut off from them could take nothing.

That still lost a segment if its members were down when the log was next taken over, as when some nodes start late after a crash of all. We had argued that to wait for them would stop the cluster at each single failure.
That was wrong, because a tail is on two machines, so one machine may stay silent. Now a takeover waits for all other machines but one, unless two members have run ever since the open segment began. It does so above 32 nodes too.

A log's first segment was still lost in that way, since a log without segments waited for nobody, and above 32 nodes even asked nobody. Now its takeover waits like any other, for the nodes whose bookies have had a run.
A node that has joined but never started its bookie is not awaited, or it could keep a new cluster from starting. An earlier try at this wait was dropped, because `CrowdTest` failed with it for a cause that nobody traced. That test passes with this one, unchanged.

## Why no fix is possible

In each case that is left, nodes d and e hold a segment that the metadata has lost, and are down. Nodes a, b and c are up, and hold no trace of it.

- **The metadata has also forgotten that d and e joined,** or for a first segment that their bookies ever ran. Compare a run in which they never did. The metadata and all nodes that run are the same in both, and in the second nothing is wrong, so the log must go on (P59). There is nobody to wait for.
- **The former members ran on, but neither the tail nor the step back reached them.** The writer could not reach them, and they left no mark in the time that was undone. Compare a run in which the writer crashed before it rolled over,
  and d and e are gone for good. They hold nothing of this log then, and a, b and c are the same in both runs. One of two things must give. Either a writer waits until two former members have synced the tail.
  Then two slow or failing disks stop a log that has healthy machines to move to (P61, P64). Or a takeover waits whenever two machines are silent. Then the loss of any two machines, or of one zone, stops every later takeover until an operator acts (P59).
  Further witnesses for each segment would only move the number: the machines that let a writer go on must overlap those that let a takeover go on, and P64 allows any number of failing disks.

The second case is a choice between promises. Only the first leaves no choice at all. In both, d and e [keep the segment and report it](lost-segment-deleted-silently.md) when they return, or object to the metadata.

One more pair of runs cannot be told apart, but loses nothing. If a node has not run since its disk was copied, the copy's later state is exactly what its own disk would hold had the metadata gone back. So logs wait for it as for a node that is down.

## Cost

One write to the metadata store and two syncs a second for each storage node, and a sync for each manifest that has changed. A takeover makes one more read, and a probe and a read
for each member beside its fences. None of this was measured. The metadata, the disk and the bookie's report have new fields.

Each new segment costs its members one more small entry and two short-lived files, and its first receipts may wait for that sync. A takeover sends one small read to each storage node,
and waits up to a second if two machines have just fallen silent. That was not measured either.

After two members of an open segment have restarted, its log waits while two other storage machines are away, until one returns or is given up. That is [a bug of its own](../../open/log-waits-for-non-members.md). Above 32 nodes, such a takeover connects to every storage node for five seconds.
Both costs now also fall on a new cluster, whose logs all begin with their first segments. That was not measured in a large cluster. One try with 34 storage nodes on three cores told nothing, since that cluster did not become ready with the wait or without it.

## Test

`OldMetadataTest` puts the metadata back directly, with the nodes stopped and with them running. `aStepBackThatIsShorterThanTheLastMarkIsNoticedToo` and `ManifestTailTest` put it back by less than a mark.
In `ManifestTailTest`, `aSegmentIsKeptThoughAllThatKnowOfItAreDown` and `aSegmentIsKeptInACrowdThoughAllThatKnowOfItAreDown` show the wait, and `theFirstSegmentOfALogIsKeptThoughAllThatKnowOfItAreDown` and `aFirstSegmentIsKeptInACrowdThoughAllThatKnowOfItAreDown` show it for a first segment.
The former used to demand a takeover while d and e stayed down, which no fix could give. It now demands that the log waits for them, and loses nothing once they are back.
`aSegmentIsKeptOnNodesThatTheMetadataHasForgottenToo` and `soIsOneThatBeganWhileTheFormerMembersRanButWereCutOff` show what remains, and are expected to fail.

## Review

Someone else read the tails, the survey and the marks for false alarms and hangs with one bad disk, and found none that ordinary faults cause. The simulation does not run this code.
The reading also found [a drill that is many runs ahead](../voters/drill-ahead-by-many-runs.md) and [tails with long ids](tail-with-long-id.md).
A second reviewer tried the wait with two of five machines away. A rolling restart does not meet it, and a restart of two members together with the writer does.
That review also took out a false claim, that some logs begin only with the first large result. So to wait before a first segment costs little, and that wait was added since.
A third engineer read the change that lets `aSegmentIsKeptThoughAllThatKnowOfItAreDown` try its takeover again. Each try must still fail, and the reason must still come to name d and e, so the test gives up nothing that a promise needs.

A tester who did not write the fix tried the wait before a first segment on real nodes. A new cluster of 34 nodes, of which 20 stored, served nine seconds after its shard owners were started.
A new cluster of five that had lost two storage machines waited and named them, and went on after one `give-up`. The lost first segment itself was only read.
`theFirstSegmentOfALogIsKeptThoughAllThatKnowOfItAreDown` used to demand entries that only stopped nodes held. It now demands a refusal and then every entry, which gives up nothing that a promise needs.

## The fix after all

The argument above was wrong in its first case, and a choice in its second: the writer can wait. [A new segment now counts only once its former members know of it](../../../decisions/storage/former-members.md).

The two tests that were expected to fail demanded entries that only stopped nodes held, or began with the very acknowledgement that is now refused. They now demand that the log waits or refuses, and that nothing acknowledged is lost:
`aSegmentIsKeptOnNodesThatTheMetadataHasForgottenToo` and `aWriterAcknowledgesNothingElsewhereWhileItsFormerMembersAreCutOff`. `aFirstSegmentIsKeptOnNodesThatTheMetadataHasForgottenToo` and
`aTakeoverFirstTellsThoseWhomAnEmptySegmentsWriterHasNotTold` cover the edges. The other tests now drive the log to d and e by filling the former members' disks, where they used to stop them.
