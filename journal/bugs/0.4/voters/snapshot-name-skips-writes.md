# A snapshot under a wrong name made a voter skip writes

Status: fixed.

## How it showed

Found by a tester of the core promises, on real nodes. All nodes crashed, and one bit was flipped in the name of one voter's snapshot, so that `snapshot.200000304` became `snapshot.200000704`.
That voter led with the latest position, but without 1,024 committed writes. Logs were still unserved after 90 s, and `magpie status` did not name it (P14, P59, P66). Emptying its folder mended that, and no event was lost.

## Cause

ZooKeeper takes a snapshot's position from its name, and applies only the writes after it. The checksum covers the bytes, but not the name.

## Fix

A voter lists the names and checksums of its snapshots in [its inventory](leftover-snapshot-replaces-metadata.md). One that loads a snapshot which is not listed counts as damaged, and copies the data from the others.

## Cost

That of the inventory. A single voter with such a file now waits and names it, where it used to serve wrong metadata.

## Test

`LeftoverFilesTest.ourOwnSnapshotDoesNotPassUnderALaterName` fails without the fix. `DatabaseTest` has a snapshot under another name, and one in the place of another.

## Review

A tester who did not write the fix killed three real nodes under load, and gave one voter's newest snapshot or log a later or an earlier name, or put another voter's snapshot beside it.
Each time that voter named the file, set its folder aside and caught up. A snapshot whose name no longer ended in a digit did no harm either. No event was lost. The wait of a single voter was not tried.
