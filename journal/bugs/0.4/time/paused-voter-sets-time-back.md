# A node that starts beside a paused voter can set the cluster's time back

Status: fixed.

Found by the simulation's random runs.

## How it showed

At commit `fbe6aba1`, `scripts/simulate 9015091` fails its check of progress. No clock was wrong in that run, and no machine was suspended. Yet after crashes of all three voters, the cluster's time was 5.2 s behind on every node, and every result came that much too late.

In a scenario with a pause of 20 s, results stay 20.6 s late for five minutes, where 90 s are promised (P59). Events are redated meanwhile, since they seem to come from the future. Then the time leaps, and all is well.
`magpie leap` ends it at once, and the nodes warn of the disagreement throughout. The simulation found nothing lost, and no false receipt. We have not tried it on real nodes.

## Cause

1. A voter wakes from a pause and reaches no quorum. It [leaves the pause out of its time](../voters/elapsed-time-jump.md), and knows that it may be behind.
2. A node without a vote starts, and only that voter answers it. `Poll.estimates` then gives the voter's time without the pause, and `ClusterClock.start` takes it. The doubt is not handed on, so this node is sure of a time that is behind.
3. The voter crashes before a quorum has answered it. The voters that start next prefer any node that has kept the time to their own clocks. They refuse only a time from before the one that they remember, and they were down or paused too.

If no such node starts in between, the voters go by their clocks, and the time is right.

## Fix

A node that starts no longer takes the time of a voter that is in doubt, unless a quorum answers (`Poll.estimates`). It waits for a better answer.
We had feared that it then could not start while the voters have no quorum. But it cannot join without one either, so the wait costs nothing.
Handing the doubt on would have worked too, and needed a new state. [The floor](../../../decisions/time/time-floor.md) alone does not mend this, since it stood still with the voters.

## Cost

None.

## Test

`PausedVoterScenariosTest.aNodeThatStartedBesideThePausedVoterDoesNotSetTheTimeBack` was expected to fail, and passes with only its name changed. `resultsAreOnTime90SecondsAfterAllHaveStartedAgain` has the same faults without that node's start, and passes.
