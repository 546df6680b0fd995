# With an external BookKeeper, metadata that goes back loses the newest segments

Status: partly fixed.

## How it showed

By reading, and then in a test. A log had ten entries in each of two segments, and its manifest was put back to the first. The next owner began at index 10, without a sign of the loss.
It takes an external ZooKeeper whose servers form a quorum on old disks, since Magpie's own voters guard against that.

## Cause

Magpie's own storage nodes [check the metadata against their disks](bug-second-line.md). External bookies keep nothing but ledgers.

## Fix

Within about a second of a segment's end, its log's owner writes a tombstone behind the ledger's last entry. A takeover that finds one in a segment which the manifest calls open knows that the log has gone on.
It records a gap, as after `give-up`. So the loss is reported, and no window is published again.

The entries are not found again. The tombstone could name the next segment, and a takeover could follow such a chain; that was not built.
If BookKeeper's own metadata goes back as well, its bookies delete the forgotten ledgers by themselves, so that no fix could keep them. It then also hands out their ids again, and Magpie does not check that a new ledger is empty.

## Cost

One more entry for each closed ledger, which each process that owns the log writes once.

## Test

`ExternalBookKeeperTest.entriesThatOldMetadataHasForgottenAreReportedAsLost`. `entriesThatOldMetadataHasForgottenAreFoundAgain` shows what remains, and is expected to fail.
