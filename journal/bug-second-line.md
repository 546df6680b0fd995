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

Three cases remain:

- A step back that undoes no mark is not noticed. Marks are a second apart. To close the gap, a writer would have to wait for its members' marks before it
  acknowledges anything in a new segment, which makes appends wait for the metadata store. That was not tried. For the same reason a restored manifest can lack a segment of the last second; its ledger is kept, but not listed.
- If a node has not run since its disk was copied, the copy's later state is exactly what its own disk would hold had the metadata gone back. No rule can tell them apart, so logs wait for it as for a node that is down.
- While all nodes that know more are down, the others have no evidence.

## Cost

One write to the metadata store and two syncs a second for each storage node, and a sync for each manifest that has changed. A takeover makes one more read, and a probe and a read
for each member beside its fences. None of this was measured. The metadata, the disk and the bookie's report have new fields.

## Test

`OldMetadataTest` puts the metadata back directly, with the nodes stopped and with them running. `aStepBackThatIsShorterThanTheLastMarkIsNoticedToo` shows the first remaining case, and is expected to fail.

## Review

Someone who did not write the fix followed the restore after a clean stop, and it lost the entries of a segment from the last second, which is just when a stopping cluster hands its logs over. A node now copies its manifests
once more as it stops (`OldMetadataTest.aSegmentFromJustBeforeACleanStopIsRestoredToo`); a segment of which no storage node had heard is [still lost](bug-restore-lacks-last-segment.md). A crash at each step of a mark and a replaced node under the same id were only reasoned through, and gave no false alarm.
