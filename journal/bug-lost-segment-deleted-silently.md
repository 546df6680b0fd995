# A segment that the metadata has lost is deleted without a sign

Status: open.

## How it showed

The metadata goes back by less than a mark, and loses a segment whose members are all down. The log [goes on without it](bug-second-line.md). When the members return, they delete the segment's ledger and report nothing.

## Cause

Their tail says that the segment was once listed, and the manifest now has a later one that begins at the same index. That is also how a segment looks that stayed empty and was dropped by its successor, which happens in ordinary takeovers.

## Fix

None was built. The ledger's entries do not tell the two cases apart, since a dropped segment can hold entries too: unacknowledged ones, or ones that a roll-over also wrote to the successor. A report based on them would be a false alarm after ordinary faults.
A segment could instead record which ledgers it has replaced. A node whose tail names a ledger that is neither listed, replaced nor trimmed could then keep it and say so.

## Cost

None so far.

## Test

`ManifestTailTest.thoseThatKnowOfItReportItsLossWhenTheyReturn` is expected to fail.
