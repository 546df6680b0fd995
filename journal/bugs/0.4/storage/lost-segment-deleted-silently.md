# A segment that the metadata has lost was deleted without a sign

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The metadata goes back by less than a mark, and loses a segment whose members are all down. The log [goes on without it](second-line.md). When the members return, they delete the segment's ledger and report nothing.

## Cause

Their tail says that the segment was once listed, and the manifest now has a later one that begins at the same index. That is also how a segment looks that stayed empty and was dropped by its successor, which happens in ordinary takeovers.

## Fix

A segment now records the ledgers of the empty segments that it has replaced. Before a node deletes anything, it compares each segment of its tails with the manifest. One that is neither listed, replaced nor trimmed was lost.
If the node has entries of it, it links the ledger into the folder `lost-segments`, and `status` reports that until an operator deletes the folder. A tail is deleted only after this check, since a newer one may arrive first.
A node whose store cannot open cannot read its tails, so it deletes no ledger that might be such a segment.

The ledger's entries could not have told the two cases apart, since a dropped segment can hold entries too: unacknowledged ones, or ones that a roll-over also wrote to the successor.

## Cost

A segment has a new field. At first it held 32 ledgers at most, so a node [reported a loss that never happened](empty-segment-reported-lost.md) if it held unacknowledged entries of a dropped segment, and 32 more segments in a row stayed empty while it was away.
A node that returns only after the segment before the lost one has expired cannot tell its own from one that was trimmed, and reports nothing.

## Test

`ManifestTailTest.nodesThatKnowOfALostSegmentReportItWhenTheyReturn`. `aSegmentThatWasDroppedAsEmptyIsNotReported` shows that an ordinary takeover raises no alarm.

## Review

Someone else read the fix for false alarms after trims, restores and old disks, and found only the one that is named under Cost. No node reported a lost segment in two runs of restores, drains and `give-up` on real nodes, one of them with power cuts.
A second reviewer gave that case its test, and checked on random manifests that no trim raises a report (`ManifestTest.noSegmentThatWasTrimmedOrLatelyDroppedIsTakenForLost`).
