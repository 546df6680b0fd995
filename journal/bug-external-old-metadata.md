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

Two other ways were dropped. A pointer from each ledger to the next breaks when the older one has been trimmed. A search through all ledgers takes too long in a BookKeeper that has other users.

**If BookKeeper's metadata goes back too, the loss is reported.** Within about a second of a segment's end, its log's owner writes a tombstone behind the ledger's last entry. A takeover that finds one in a segment which the manifest calls open knows that the log has gone on.
It records a gap, as after `give-up`, and no window is published again. A segment that began less than about a second before the step back leaves no such sign. New ledgers [do not take the ids of forgotten ones](bug-external-ledger-id-reused.md).

## Why no fix is possible

A bookie deletes every ledger that BookKeeper's metadata does not list, at each round of its garbage collection, and it asks no client. If that round comes while Magpie is stopped, no copy of the forgotten entries is left anywhere.

This argument does not cover the minutes before that round. The tombstone could name the next segment, and a takeover could enter that ledger in the metadata again. That was not built: it would race with each bookie's collection, so the log would still need a gap after it.

## Cost

Each new segment costs two reads and two writes of BookKeeper's metadata, and appends wait for one of each. If that ZooKeeper fails in just that moment, they wait until it is back. A takeover costs one more read. Each log leaves an anchor for good,
and each closed ledger has one more entry. None of this was measured.

## Test

In `ExternalBookKeeperTest`: `entriesThatOldMetadataHasForgottenAreFoundAgain`, `aManifestIsMadeWholeFromAnyOfItsEarlierVersions` and `entriesThatBookKeeperHasForgottenTooAreReportedAsLost`.
`entriesThatBookKeeperHasForgottenTooAreFoundAgain` shows what remains, and is expected to fail.

## Review

The first fix only reported the loss. Its reviewer added the record in BookKeeper's metadata, which nobody else has examined yet.
