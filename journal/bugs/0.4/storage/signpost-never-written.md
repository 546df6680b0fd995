# A log waited for ever for a signpost that could not be written

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In two tests with an external BookKeeper, written to break [the signposts](../voters/external-old-metadata.md).

- A writer lost two of its three bookies and moved to a new segment. Both bookies were decommissioned, which should have ended the wait. Each takeover still failed with "Error while recovering ledger". Before the signposts were synchronous, that log would have gone on.
- BookKeeper's metadata alone went back to before a trim, as it does with any backup that is older than the retention. Each takeover then failed with "waiting for storage node c", although all bookies were up.

## Cause

A log's anchor moves on only when the segment that it names has its signpost. In the first case, the signpost came after BookKeeper's own recovery had closed the ledger, which it cannot do with one bookie of three.
In the second, the old anchor named a ledger that the bookies had deleted. They refuse all writes to such a ledger, and that was taken for silence.

## Fix

If BookKeeper cannot close the ledger, the signpost is written all the same, behind the end that the manifest gives. A bookie that has deleted the ledger is not waited for. A silent one still is, until it is decommissioned.

## Cost

None that was seen. A ledger with two lost bookies stays open in BookKeeper's metadata until it is trimmed, as it always did.

## Test

`ExternalStepBackTest.aLogGoesOnOnceTwoLostBookiesAreDecommissioned` and `aLogGoesOnAfterBookKeeperAloneHasGoneBackPastATrim`.

## Review

Someone else only read the fix, and found no new wait. If a close fails only for the moment, the later tidying of that log closes the ledger.
