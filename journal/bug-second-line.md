# Storage believed metadata that had gone back in time

Status: partly fixed.

## How it showed

Several faults made the voters adopt an older history, or that of a copy of the cluster. The manifests then lacked the newest segments. The next takeover
continued each log from an old end, windows were published again, and repair deleted the ledgers that no manifest listed.

## Cause

A storage node kept nothing with which to judge the metadata. At its start it even lifted the ledger counter above its own newest ledger, which hid the step back.

## Fix

Each storage node keeps [a history of marks](../docs/storage.md#storage-does-not-trust-the-metadata) both in the metadata and on its disk, and objects if the metadata lacks
the disk's last mark. Takeovers check each member's mark themselves, and stop while two machines object. The node also keeps a copy of the manifests, from which an operator
can have them [restored](../docs/operations.md#when-the-metadata-does-not-fit-a-disk).

Comparing the counter with the newest ledger would not do, because other nodes raise the counter. A plain count for each node would not tell a copy's disk from a later
state of the true one, so each run has a random token. That is what lets the cluster go on without a node that was given a drill's disk: the metadata shows that the node has run here with another disk.

At first that was all, and a step back that undid no mark still lost a segment of the last second. The fault was to learn of segments by a timer. Now the writer has two members sync
[the manifest's tail](../docs/storage.md#segments-that-the-metadata-has-lost) before an entry counts in a new segment, and a takeover asks for those tails and lists the lost segments again.
The members could have waited for a mark instead, but appends would then wait for the voters, and a member that is cut off from them could take nothing.

## Why no fix is possible

Two cases remain, in which the nodes that answer hold no evidence:

- If a node has not run since its disk was copied, the copy's later state is exactly what its own disk would hold had the metadata gone back. No rule can tell them apart, so logs wait for it as for a node that is down.
- While all nodes that know more are down, the others are just as they would be had nothing more happened. To wait for every absent node would stop the cluster at each single failure.
  Above 32 nodes a takeover asks only the last listed members for tails, since it may not connect to every node.
  If the log goes on meanwhile and the step back undid no mark, the nodes that return [keep the lost segment and report it](bug-lost-segment-deleted-silently.md).

## Cost

One write to the metadata store and two syncs a second for each storage node, and a sync for each manifest that has changed. A takeover makes one more read, and a probe and a read
for each member beside its fences. None of this was measured. The metadata, the disk and the bookie's report have new fields.

Each new segment costs its members one more small entry and two short-lived files, and its first receipts may wait for that sync. A takeover sends one small read to each storage node,
and waits up to a second if two machines have just fallen silent. That was not measured either.

## Test

`OldMetadataTest` puts the metadata back directly, with the nodes stopped and with them running. `aStepBackThatIsShorterThanTheLastMarkIsNoticedToo` and `ManifestTailTest` put it back by less than a mark.
`ManifestTailTest.aSegmentIsKeptThoughAllThatKnowOfItAreDown` shows what remains, and is expected to fail.

## Review

Someone else read the tails, the survey and the marks for false alarms and hangs with one bad disk, and found none that ordinary faults cause. The simulation does not run this code. The argument holds for going on without the segment, but not for deleting it silently.
The reading also found [a drill that is many runs ahead](bug-drill-ahead-by-many-runs.md) and [tails with long ids](bug-tail-with-long-id.md).
