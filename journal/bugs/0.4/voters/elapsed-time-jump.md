# A jump of one clock source sealed the future

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One machine's elapsed time and time of day jumped an hour ahead. Its groups sealed the next hour, so that later results were complete without a third of the traffic. With one voter down, the whole cluster followed that machine.

## Cause

The cluster's time was elapsed time plus an offset, and the owners read it before the next poll could correct it. Of two voters that disagreed, the later one was believed.

## Fix

`Stopwatch` finds each gap of over a second between two readings of the elapsed time. A gap does not count until a poll that was sent after it has set the time again.
A voter reports its gap with its time, and the gap counts as a pause only if a quorum answers and none of it is still within the gap (`Poll.mayHaveJumped`).
So a pause of all nodes still counts, also while all clocks are wrong. Until a node knows, its groups answer 503 to batches that seem to be dated ahead.

Two attempts failed. Opening windows by the unconfirmed time let a jumped owner take events for windows an hour ahead, which the simulation's model refused.
Measuring an owner's pause only in the cluster's time made every leap look like an outage, and results then waited for a minute.

A jump of all live voters by the same amount is a pause as far as anyone can tell, and is followed.

## Cost

A node that was paused for over a second needs one poll before its time is right. If no quorum of voters answers, its time stays behind by the pause until one does. A jump still moves one node's time by up to a second, until its next poll. The voters' answers have a new field.

## Test

`ClockScenariosTest`: `aJumpOfOneMachinesClockSourceMovesTheTimeByASecondAtMost`, `aNodeThatReachesNoVoterLeavesOutAJumpOfItsClockSource`, and, against the new risks, `aPauseOfAllNodesCountsEvenWhileAllClocksAreWrong` and `anOwnerThatWakesDoesNotRedateEventsWhoseWindowsMayBeOpen`.

## Review

Someone else simulated two voters that jump, jumps at random moments of a poll, and a jump while the other voter is paused, restarts or has a wrong clock. One attack worked: with a voter down, several jumps in a row moved everyone's time by their sum.
Each jump had put the gap's start a second later, until the other voter's time lay before it and had no say. A voter now reports those seconds as doubtful too (`ClockScenariosTest.aVoterWhoseClockSourceKeepsJumpingTakesNobodyWithItWhileAnotherIsDown`).
The jumping node's own time still gains a second with each jump until it is told the time.

The fix had also brought in a fault. After a pause of all nodes for 3 s, events were redated in 8 of 24 simulated runs, and in none before the fix: a batch got 503 in the moment before the first poll, and its retry came too late.
A group now stands still for up to a second until its node knows the time, and refuses batches only after that (`ClockScenariosTest.aPauseOfAllNodesRedatesNothing`).

Clock sources that run fast gave [two](../history/fast-clock-expires-early.md) further [bugs](../../open/fast-clock-with-a-voter-down.md).
