# After a minute's delay, views gave up that window and the later ones

Status: fixed in 0.7. The fold has no timer.

An outside test of answers paused a node for 65 s. The objective then lacked groups in every window until the load ended, with 431,200 of 6.4 million events. A review of the design found two more ways in by reading: a group that had once answered "expired" kept its debt, and a late reply could make a group seem to have owed since time 0.

## Cause

A group that had owed a part for a minute, the publisher's own pause included, got one try of 500 ms for each window. A replay takes longer, so it never paid its debt.

## Fix

The debts and the patience are deleted. A group is asked until it answers, or until its log shows that the events have expired or are lost. Meanwhile answers say `not_folded`.

## Cost

Windows are stored in order. So a group whose log cannot be served, and which a result has counted, holds up all later windows until it is back or given up. If that takes longer than `retention`, the other groups' events of those windows expire too. `MagpieViewsBehind` fires after five minutes.

## Tests

`ViewLagScenariosTest.noWaitIsSoLongThatAWindowIsGivenUp` and `aLongPauseOfAllNodesInTheMidstOfAFoldCostsNoWindow`. In the simulation's random runs, `ViewJudge` now demands a reason for every lasting gap at any moment, and not only after recovery.
