# With an external BookKeeper, metadata that goes back loses the newest segments

Status: partly fixed.

## How it showed

By reading, and then in a test. A log had ten entries in each of two segments, and its manifest was put back to the first. The next owner began at index 10, without a sign of the loss.
It takes an external ZooKeeper whose servers form a quorum on old disks, since Magpie's own voters guard against that.

## Cause

Magpie's own storage nodes [check the metadata against their disks](bug-second-line.md). External bookies keep nothing but ledgers.

## Fix

**If only Magpie's metadata goes back, nothing is lost.** BookKeeper's metadata has a second record of each manifest. No entry counts in a new segment until the manifest's last 16 segments are in that ledger's metadata, and in the log's anchor, an empty ledger with a fixed id.
A takeover reads the anchor. If that is ahead, it follows the ledgers back to the manifest and lists them again. A trim is noted in the anchor before any ledger is deleted, so an old manifest does not keep a log waiting for deleted ledgers.

A pointer from each ledger to the next would not do alone, since it breaks when the older one has been trimmed. A search through all ledgers takes too long in a BookKeeper that has other users.

**If BookKeeper's metadata goes back too, what the bookies still hold is found, and the rest is reported.** Within about a second of a segment's end, its log's owner writes a tombstone behind the ledger's last entry, which names the next segment.
A takeover that finds one in a segment which the manifest calls open knows that the log has gone on. If two members still have the next segment's first entry, it enters that ledger in both metadata again, and goes on from there.
After the last one it records a gap, as after `give-up`, since the bookies may have begun to delete. So no window is published again. New ledgers [do not take the ids of forgotten ones](bug-external-ledger-id-reused.md).

If the segment that the old metadata calls open had ended only about a second before the step back, or had stayed empty, there is no tombstone and so no sign. To wait for the tombstone would stop a log whose writer is leaving two dead bookies behind.
If the bookies delete a ledger just as it is entered again, its log says that every copy is lost, and waits.

## Why no fix is possible

A bookie deletes every ledger that BookKeeper's metadata does not list, at each round of its garbage collection, and it asks no client. If that round comes while Magpie is stopped, no copy of the forgotten entries is left anywhere.

## Cost

Each new segment costs two reads and two writes of BookKeeper's metadata, and appends wait for one of each. If that ZooKeeper fails in just that moment, they wait until it is back. A takeover costs one more read. Each log leaves an anchor for good,
and each closed ledger has one more entry. None of this was measured.

## Test

In `ExternalBookKeeperTest`: `entriesThatOldMetadataHasForgottenAreFoundAgain`, `aManifestIsMadeWholeFromAnyOfItsEarlierVersions`, `segmentsThatAllMetadataHasForgottenAreFoundWhileTheBookiesHoldThem` and `entriesThatTheBookiesHaveDroppedAreReportedAsLost`.
`entriesThatTheBookiesHaveDroppedAreFoundAgain` shows what remains, and is expected to fail.

## Review

The first fix only reported the loss. Its reviewer added the record in BookKeeper's metadata and the search along the tombstones.

A third engineer only read both, and found no way for them to harm a log whose metadata has not gone back, unless a copy of the cluster uses the same BookKeeper. That and a search that gives up too soon are among [the suspicions](suspicions.md).
The two changed tests are as strict as before: one still demands an exact set of ledgers, and the other's old case must now lose nothing.
