# A node that starts beside a paused voter can set the cluster's time back

Status: open.

Found by the simulation's random runs.

## How it showed

At commit `fbe6aba1`, `scripts/simulate 9015091` fails its check of progress. No clock was wrong in that run, and no machine was suspended. Yet after crashes of all three voters, the cluster's time was 5.2 s behind on every node, and every result came that much too late.

In a scenario with a pause of 20 s, results stay 20.6 s late for five minutes, where 90 s are promised (P59). Events are redated meanwhile, since they seem to come from the future. Then the time leaps, and all is well.
`magpie leap` ends it at once, and the nodes warn of the disagreement throughout. The simulation found nothing lost, and no false receipt. We have not tried it on real nodes.

## Cause

1. A voter wakes from a pause and reaches no quorum. It [leaves the pause out of its time](bug-elapsed-time-jump.md), and knows that it may be behind.
2. A node without a vote starts, and only that voter answers it. `Poll.estimates` then gives the voter's time without the pause, and `ClusterClock.start` takes it. The doubt is not handed on, so this node is sure of a time that is behind.
3. The voter crashes before a quorum has answered it. The voters that start next prefer any node that has kept the time to their own clocks. They refuse only a time from before the one that they remember, and they were down or paused too.

If no such node starts in between, the voters go by their clocks, and the time is right.

## Fix

None was tried, since it was found just before a release. A node that learns its time from a voter in doubt could inherit the doubt, and offer that time to nobody until a quorum has confirmed it.
Or it could wait for a better answer, but then it could not start while the voters have no quorum. Either changes how every cluster starts, and needs many seeds and a review.

## Cost

None.

## Test

`PausedVoterScenariosTest.soTheyAreIfANodeWithoutAVoteStartedBeforeThatCrash` is expected to fail. `resultsAreOnTime90SecondsAfterAllHaveStartedAgain` has the same faults without that node's start, and passes.
