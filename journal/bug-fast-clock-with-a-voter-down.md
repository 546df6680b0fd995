# While a voter is down, a fast clock source moves the cluster's time

Status: open.

## How it showed

In the simulation one of three voters was down, and another's clock source ran 10% fast. The time of all nodes gained a tenth of a second each second. With all voters up it stayed right.

## Cause

Of two voters' times the later one is followed, unless their clocks agree on the earlier. A fast clock source drives its machine's clock too, so they soon agree on nothing.

## Fix

None is possible for three nodes. Each of the two sees just what it would see if the other machine's clock source ran slow, and then the later time is the right one. Any rule is wrong in one of the two cases.
In a larger cluster the nodes without a vote could decide it, which is not built.

Nothing is lost or counted twice by it, but windows are sealed early and events are redated. [Nothing expires early](bug-fast-clock-expires-early.md). Stopping that machine, or starting the absent voter, should end the drift.

## Cost

None.

## Test

`ClockRateScenariosTest.aFastClockSourceDoesNotMoveTheTimeWhileAVoterIsDown`, which is expected to fail.

## Review

Another engineer only read the argument, and found no hole in it for three nodes.
