# A segment that stayed empty could be reported as lost

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading. A node holds an entry that was never acknowledged, in a segment that is then dropped as empty. While the node is away, 32 more segments of that log stay empty in a row.
On its return it [reported a lost segment](lost-segment-deleted-silently.md) in `status`, until an operator deleted the folder `lost-segments`. Nothing was lost, and nothing waited.

## Cause

A segment named only the last 32 that it had replaced. A log that is never written rolls over at each restart of a member, so a list without a limit would in time have outgrown the manifest's document.

## Fix

A segment now names them all. In the metadata, each but the last 32 is stored as a *stub* in the list of segments, and so goes into the manifest's pages, which have no limit. Only `Manifests` sees the stubs.
A tail still names 32 at most, since it must fit on a disk that is nearly full. A manifest that is completed from a tail keeps the ones that it knew.

Cheaper ways fell short. A range of ids would hide a segment that was truly lost among the empty ones, and a higher limit would only move the fault.
To leave out the segments that were never written would not bound the list, since a takeover beside a silent member cannot know that of its predecessor.

## Cost

A log that is never written grows by one id for each takeover and roll-over, in the metadata and in the memory of the nodes that read its manifest. The ids go when the segment that names them is trimmed.

## Test

`ManifestTest.aSegmentThatWasDroppedAsEmptyIsNeverTakenForLost`. Beside it, `oneThatWasLostAmongManyEmptyOnesStillIs` shows that no loss is hidden, and `aTailStaysSmallAndAManifestThatItCompletesForgetsNoEmptySegment` covers the tail.
`LongManifestTest.theListOfEmptySegmentsThatOneHasReplacedGrowsBeyondAMegabyteAndShrinksAgain` stores half a million ids in the real metadata store.

## Review

A tester who did not write the fix restarted the publisher 38 times on real nodes while a storage node was away, so that the results log dropped more than 32 empty segments. Each takeover worked, the tail named 32, and the returning node reported no loss.
The old code reported none either, since that node held no entry of those segments. So this shows only that the stubs do no harm. The false report itself, and stubs in pages, were only read.
