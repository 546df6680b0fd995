# A crash of all in the middle of a handover stopped the metadata for good

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All nodes were killed just after a handover was committed, when only the leaver had written down the new seats. After the restart the leaver did not vote, the heir did not know that it should, and the other two waited for the leaver.

## Cause

The voters believed nothing from a node without a vote, and used the seats in their own databases only to check what a voter told them.

## Fix

When anybody tells of a handover that a voter's own database holds, that voter takes the seats from its database. The heir then hears of them from that voter.

If the only other voter that had logged the handover never returned, nobody believed the leaver, even after `give-up`. So a leaver now writes down neither the new seats nor its note until its heir has served.
After a crash it is a voter again, and stays one until a voter with a database tells it better. `give-up` then goes on from its database, and the handover goes ahead.

That still needed a restart of a leaver that had not crashed, and a second `give-up` to let the heir in. Now a leaver whose heir has not served takes its seat back if it has lost the metadata, and every voter with a database that answers still counts on it.
That is no more than a restart would do. And a voter that was overruled passes the overrule on to a holder whom the operator could not name. It does so only if the seats that have been active since, with the heir's, are too few for a quorum without it, for then it has every write that was committed meanwhile.

## Cost

A leaver writes its note a moment later, and not at all while it cannot reach its heir.

## Test

In `FormerVotersTest`, `aHandoverThatOnlyTheLeaverHasNotedIsFinishedAfterACrashOfAll`, `aHandoverOfWhichOnlyTheLeaverKnowsLeavesNoSeatEmpty` and `aHandoverWhoseLeaverRunsOnLeavesNoSeatEmpty`. The last two allow one `give-up`. `anOverruleIsNotPassedOnToTheHeirOfTheVoterThatWasGivenUp` shows where the overrule ends.
`theLeaverOfSuchAHandoverCanBeGivenItsSeatBack` shows the way on if the heir's new database is lost as well, which takes a second bad disk.

## Review

Another engineer read the first fix, found no fault in it, and added the second. Simply believing the leaver would end the wait too, but lose the writes that only its database has.

A third engineer only read the second fix, and found no way for a leaver that votes again to form a second quorum without `give-up`.
The test that was replaced let the heir serve and then erased it, beside one lost disk and one that was put back, so it did not build the case that it named. The new one builds that case and demands the leaver's last writes, but it allows a second `give-up` where the old one allowed only one.

These reviews came before the last fix, since which the test allows only one again.

Someone else read the last fix, and cut the power of real nodes during two handovers and two `give-up`s. They went on each time, with every receipt kept. Those cuts were not aimed at the moment when only the leaver knows.

A fourth engineer found that the overrule was also passed on, any time later, to the heir of the very voter that had been given up, if that heir answered before it asked. Both other voters could do that in turn, and one bad disk could then lose the writes in between.
The test shows the passing on; the loss was only argued. The rule now counts the heir's seat, and all seats that have been active since the overrule. By reading, a leaver that votes again is unproven, and so cannot count beside its heir.

A fifth engineer only read that rule, and found no fault. A silence in which the others may have gone on counts all known seats as active, so doubt ends the overrule and does not pass it on.
