# With an external BookKeeper, metadata that goes back loses the newest segments

Status: fixed, by [removing the external BookKeeper](../../../decisions/storage/external-stores.md). The rest of this entry tells of the partial fix before that.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in a test. A log had ten entries in each of two segments, and its manifest was put back to the first. The next owner began at index 10, without a sign of the loss.
It takes an external ZooKeeper whose servers form a quorum on old disks, since Magpie's own voters guard against that.

## Cause

Magpie's own storage nodes [check the metadata against their disks](../storage/second-line.md). External bookies keep nothing but ledgers.

## Fix

**If only Magpie's metadata goes back, nothing is lost.** BookKeeper's metadata has a second record of each manifest. No entry counts in a new segment until the manifest's last 16 segments are in that ledger's metadata, and in the log's anchor, an empty ledger with a fixed id.
A takeover reads the anchor. If that is ahead, it follows the ledgers back to the manifest and lists them again. A trim is noted in the anchor before any ledger is deleted, so an old manifest does not keep a log waiting for deleted ledgers.

A pointer from each ledger to the next would not do alone, since it breaks when the older one has been trimmed. A search through all ledgers takes too long in a BookKeeper that has other users.

**If only BookKeeper's metadata goes back, its ledgers are entered again.** A log's owner looks every ten seconds, and so does a takeover. Before, the takeover failed for good, and the bookies deleted ledgers that the manifest listed.

**If both go back, what the bookies still hold is found, and the rest is reported.** No entry counts in a new segment until two members of the one before have synced a signpost, a tombstone behind its end that names the new one.
The anchor moves on only after that, and no segment is continued until it is in the anchor. So every segment but the newest has its signpost, even if it stayed empty or its successor's writer died at once.
A takeover that finds one in a segment which the manifest calls open knows that the log has gone on. If two members still have the next ledger, it enters that in both metadata again, and goes on from there.
After the last one it records a gap, as after `give-up`, since the bookies may have begun to delete. So no window is published again. New ledgers [do not take the ids of forgotten ones](../storage/external-ledger-id-reused.md).

At first the signposts were written in the background, about a second late and never for an empty segment. A step back to such a segment left no sign.

A bookie that has deleted a ledger refuses all writes to it, which made BookKeeper's recovery of a found ledger fail for ever. Magpie now closes those itself.
If the bookies have deleted a ledger that the manifest lists, its log says that every copy is lost, and waits.

## Why no fix is possible

What remains is the deletion itself. A bookie deletes every ledger that BookKeeper's metadata does not list, at each round of its garbage collection, and it asks no client. Let the metadata go back to a moment T, and let a round come while Magpie is stopped.
Then an entry survives only if it lies in a ledger that was listed at T. If T is before Magpie first used that BookKeeper, there is none, and the bookies end up just as if Magpie had never run. So a step back of both metadata to before a log's first segment is also the one that cannot be reported.

For a later T, the ledgers listed at T are finitely many, and a ledger gives its room back only by being deleted. A client that writes only to ledgers that it made ahead of time protects no more than a fixed stretch, unless it never trims (against P57), or uses their ids again.

That last way was tried, since it would cover every such T: keep each entry in two ledgers of a fixed set, and delete and make anew only one of the two at a time. It fails on stock bookies of version 4.18, with their real garbage collection running.
One that has deleted a ledger answers a write under that id with "fenced", even a recovery's write, and even if the ledger never was fenced. And one that was down while the id was unlisted keeps the old entries under it, and serves them as the new ledger's.

## Cost

At each new segment, appends wait while the old ledger is closed and its signpost synced, for a few reads and writes of BookKeeper's metadata, and for one read of Magpie's. If either ZooKeeper fails in just that moment, they wait until it is back. None of this was measured.
A writer that has lost two of its three bookies used to go on with others. Now its log waits until one returns or both are decommissioned, as a takeover always did.
The old ledger is fenced at once, so a lagging third member may miss its last entries until BookKeeper repairs them. Each log leaves an anchor for good, and each closed ledger has one more entry.

## Test

In `ExternalBookKeeperTest`: `entriesThatOldMetadataHasForgottenAreFoundAgain`, `aManifestIsMadeWholeFromAnyOfItsEarlierVersions`, `segmentsThatAllMetadataHasForgottenAreFoundWhileTheBookiesHoldThem` and `entriesThatTheBookiesHaveDroppedAreReportedAsLost`.
In `ExternalStepBackTest`: `aStepBackIsSeenHoweverEmptyAndRecentTheOpenSegment` and `ledgersThatBookKeeperAloneHasForgottenAreEnteredAgainByATakeover`. The owner's look every ten seconds calls the same code, and was tried once by hand.
`ExternalBookKeeperTest.entriesThatTheBookiesHaveDroppedAreFoundAgain` shows what remains, and is expected to fail.

## Review

The first fix only reported the loss. Its reviewer added the record in BookKeeper's metadata and the search along the tombstones.

A third engineer only read both, and found no way for them to harm a log whose metadata has not gone back, unless a copy of the cluster uses the same BookKeeper. [That](../storage/copy-writes-to-external-bookkeeper.md), [a search that gave up too soon](../storage/external-search-gives-up.md) and [a race over the anchor](../storage/external-anchor-race.md) have since been shown.
The two changed tests are as strict as before: one still demands an exact set of ledgers, and the other's old case must now lose nothing.

A further reader judged the changes to the fixture `StockBookies` from `15be9cd1` to `72bdd788`. They weaken no test, and the old form was not wrong. They only add ways to run auto-recovery, drop a ledger, reset the ledgers' ids and delete a cookie.
The bookies' checks of their disks are still on, and their flush interval is still BookKeeper's default, except where a new test calls `putOffFlushes`.

A fourth attacked the synchronous signposts with stock bookies, and found [two ways in which a log waited for ever](../storage/signpost-never-written.md), both mended. By reading, a ledger that was rightly trimmed is entered again only in a race, and is then deleted after the next hourly scan.
The exact set of ledgers in `ExternalBookKeeperTest` gained the roster, and is as strict as before.
