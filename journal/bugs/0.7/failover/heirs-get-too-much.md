# A dead machine's logs went to only three or four heirs

Status: fixed in 0.7. Each heir gets one log.

A run on forty machines with 256 groups showed it. A paused machine's seven logs went to three partners. One of them inherited again in the next fault, had ten groups, and held a result up for 4.8 s.

## Cause

Only the two machines on each side of an owner stood by for it, however many logs it or they had.

## Fix

As many stand by as the owner has logs, and one with more than the mean is passed over. [The decision](../../../decisions/failover/one-log-for-each-heir.md) has the options.

The first version of that changed most first standbys whenever a log moved nearby, which the next run on forty machines showed. Logs and heirs are now paired by their names.

## Cost

A machine with seven logs has eight links and not four, for up to 1% of a core. More pairs of machines share a log. It counts only once an upgrade is finalized.

## Tests

`HeirsTest`, `SpreadScenariosTest`, and `PlacementTest.theIdleLeaderInheritsWhatWouldBeTheThirdLogsOfTheOnlyTwoReadyNodes`.
