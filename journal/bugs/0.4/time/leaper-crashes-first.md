# A leap was lost if the voter that made it crashed at once

Status: fixed.

## How it showed

Found by the author, by reading, while fixing [the leap that one voter misses](cut-off-voter-undoes-leap.md), and shown in the simulation. A voter leapt by a minute and crashed before another had asked it for the time.
The others went on with the old time, although they had the new one on their disks (P58). Groups that the first voter had sealed by the new time would then redate their events (P21). It was not run on real nodes.

## Cause

The voter that decides on a leap was the only one to make it. The others learnt of it by their polls, up to a quarter of a second later, and a running voter does not read its `time` file.

## Fix

Once most voters have the new time on their disks, the voter now tells the others to leap, and leaps itself only after they have answered or half a second has passed. Whichever voter has the new time first, another is about to have it too.
A voter heeds that only from one of its own voters, so a restore drill cannot move the real time.

## Cost

There is one new message, `LeapDecision`, and a leap takes one round trip longer. The leap is still lost if those messages are all lost and the voter then crashes before anyone hears from it.

## Test

`MissedLeapScenariosTest.aLeapOutlivesTheFirstVoterThatHasIt` fails without the fix.

## Review

A tester who did not write the fix killed two to four of four real nodes as soon as `leap` had answered, seven times, and every leap was kept. A crash between the decision and the answer, and a decision that arrives late, were only read.
