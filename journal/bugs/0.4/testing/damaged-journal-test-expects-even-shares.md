# A test of damaged journals expected logs to be evened out while results stood still

Status: fixed.

Found by one who repeated the newest tests on crowded cores.

## How it showed

`DamagedJournalIT.damageOnEveryNodeHoldsTheLogsUntilAnOperatorGivesUpEach` failed after its three give-ups. All logs were served with three copies, but n1 owned 11 of the 17 for the whole 90 seconds.

## Cause

The test was wrong. A log that its owner cannot open [moves on](../../../../docs/design/failover.md), here after about 14 seconds, and the three commands had taken longer than that.
Owners offer misplaced logs only just after a result, as documented. This cluster publishes no partial results, so after the loss no result comes. The shares were even only if the commands were quick enough that no log had moved.

## Fix

The test demands even shares unless the status says that results wait for the lost windows. Its other demands, its faults and its limits are the same, and so is every other test's wait for a whole cluster.
The test beside it, `noWindowIsPublishedAgainAfterEveryCopyOfTheResultsIsGivenUp`, gives up every node of a cluster whose results go on, and still demands even shares afterwards.

## Cost

None.

## Test

That one. With a pause of 20 seconds before its first give-up, its old form failed in the same way and its new form passed, in one run each.

## Review

A tester who did not write the fix read it, and ran nothing. The old test was wrong, since the guide said before this change that logs are offered only just after a result.
`awaitWhole` accepts no wait at all, so its callers demand just what they did. This one test no longer checks the shares while results wait, but still checks that every log has an owner that is awake.
