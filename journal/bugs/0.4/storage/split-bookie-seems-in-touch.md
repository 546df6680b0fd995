# A bookie on the smaller side of a split believed that it was in touch

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

A bookie that is out of touch for 30 s takes no more appends to its ledgers, because [a resumed writer](../../terms/resumed-writer.md) could otherwise use it to write over saved entries (P2). A reviewer suspected by reading that it may not notice a split.
Two tests in process then showed it. In a cluster of over 32 nodes, a bookie that reached one of nine others, and no voter, still took appends after 30 s. So did one of four bookies that reached one other.

## Cause

The bookie counted as in touch while half of the storage machines seemed up, and one other had really answered. In a large cluster most are only presumed to be up, because their nodes have a session, and that view stands still while the voters are out of reach.
And in an even split, both sides have half.

## Fix

An idle bookie asks the metadata store first. If that does not answer, it probes every bookie, and counts as in touch only if those on more than half of the machines answer these very probes.

## Cost

While the voters are out of reach, each idle bookie connects to all others every five to ten seconds, and up to once a second if too few answer. If exactly half of the storage machines are away too, a log that is idle for 30 s now waits for the voters.

A bookie on the larger side of a split is in touch, and may yet have missed a writer on the smaller side. That belongs to [the case that remains open](../../terms/resumed-writer.md#why-no-fix-is-possible).

## Test

In `ResumedWriterTest`: `aMemberOnTheSmallerSideOfASplitInACrowdTakesNoMoreOfItsLedger` and `aMemberOnEitherSideOfAnEvenSplitTakesNoMoreOfItsLedger`. `anIdleMemberOfACrowdThatLacksOnlyTheVotersWasNotAway` shows that logs still go on without the voters.

## Review

A tester who did not write the fix took the voters' quorum away from real nodes with windows of 40 s. Results stayed on time with three nodes, and with 34, of which 20 stored.

The cost for exactly half of the machines is real, and breaks P43. Two of four storage machines were killed, which were also two of the three voters. Results then stopped until they returned, where before the fix they stayed on time.

The refusal on the smaller side of a split was only read. In `aMemberThatWasCutOffForLongTakesNoMoreOfItsLedger` only the wait for the cut has changed, and the test is as strict as before.
