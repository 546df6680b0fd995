# A silent bookie turned entries that could be found into a gap

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in a test. BookKeeper's metadata and Magpie's had both [gone back](../voters/external-old-metadata.md). One bookie had deleted the forgotten segment, and another was down. The takeover recorded a gap for good, although two bookies still had all ten entries.

## Cause

The search read the segment with a request that gives the same empty answer for "I lack it" and for no answer at all. It read the signposts likewise.

## Fix

Both questions now tell a denial from silence. While a silent bookie could make the difference, the takeover fails and names it. A signpost counts as absent only on the word that recovery would believe for an entry.

## Cost

After such a step back, a log waits for that bookie until it returns or is decommissioned. Each takeover asks the open segment's members one more question before it recovers.

## Test

`ExternalStepBackTest.aTakeoverWaitsForASilentBookieThatMayHoldAForgottenSegment`.

## Review

A reviewer only read it, and found no way in which silence still counts as a denial, other than that of a bookie that has been decommissioned.
