# A crash brought back tombstones that had been replaced

Status: fixed.

Found by a tester who followed up on the fixes to storage.

## How it showed

Two members of a segment lost their disks while the third was away. All three were given up, and repair stored [tombstones](../ingest/lost-entry-no-way-out.md).
The third returned intact. All members fetched the entries, no node showed short segments, and a replay gave the events.
Within a second all storage nodes were killed, and the one that had returned lost its disk. The replay then answered 410 for good, although one more disk may be lost once no segment is short.
That happened in two of five runs. In the others, a checkpoint seems to have come before the crash.

## Cause

Until the next checkpoint, at most three seconds later, the ledger's index still points at the tombstone, and only the journal knows of the entry.
The journal's replay skipped every record for whose id the ledger's files held anything intact, and a tombstone is intact.

Reading that code showed the opposite order too. Of two records for one id, the later won, even if it was a tombstone. A bookie takes one if its entry has rotted in the ledger's file, though the journal may still have it.

## Fix

The replay ranks what it has and what the journal offers: an entry is better than a tombstone, and that is better than nothing. It never puts the worse in the place of the better, whichever came first.

## Cost

None. The files are as before.

## Test

`TombstoneTest.aCrashDoesNotBringBackATombstoneThatWasReplaced` and `TombstoneTest.aReplayDoesNotPreferATombstoneThatFollowsItsEntry`. Both fail without the fix.
In the tester's case on real nodes, a crash 0.6 s after the repair now lost nothing. That was one run, and the bug had shown in only two of five.

## Review

A tester who did not write the fix ran the first case four times on real nodes, with the crash about half a second after the repair, and the replay gave all events each time. Code from before the fix lost them in two runs of three.
Three more runs held in which the members were killed eight more times while starting, and one of them then lost its disk too. The opposite order, a tombstone after its entry, was only read.
