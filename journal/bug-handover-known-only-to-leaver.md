# A crash of all in the middle of a handover stopped the metadata for good

Status: partly fixed.

## How it showed

All nodes were killed just after a handover was committed, when only the leaver had written down the new seats. After the restart the leaver did not vote, the heir did not know that it should, and the other two waited for the leaver.

## Cause

The voters believed nothing from a node without a vote, and used the seats in their own databases only to check what a voter told them.

## Fix

When anybody tells of a handover that a voter's own database holds, that voter takes the seats from its database. The heir then hears of them from that voter.

One case is left. If the only other voter that has logged the handover never returns, then nobody believes the leaver, even after `give-up`. The leaver would have to vote on until its heir has caught up, which was not tried.
Until then an operator must [give it its seat back by hand](../docs/metadata.md#limits).

## Cost

None.

## Test

`FormerVotersTest.aHandoverThatOnlyTheLeaverHasNotedIsFinishedAfterACrashOfAll`. `aHandoverOfWhichOnlyTheLeaverKnowsLeavesNoSeatEmpty` is expected to fail, and `theLeaverOfSuchAHandoverCanBeGivenItsSeatBack` shows the way on.

## Review

Another engineer read the fix and found no fault in it, but did not fix the case that is left. Believing the leaver would end the wait, and lose the writes that only its database has.
The heir would have to begin with a copy of that database, or the leaver vote on, and both need a new step in the protocol.
