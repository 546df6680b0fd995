# A replay of lost events asked to be tried again

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. After two disks were lost and given up, a replay of the lost windows took five seconds and got 503, so a client would try again for ever.

## Cause

`Replays` treated the loss like any other failure of a read.

## Fix

It now gives 410 at once, as a read of a lost result does. A replay that has sent bytes before it reaches the loss is still broken off.

## Cost

None.

## Test

`GivenUpScenariosTest.theReplayOfLostEventsIsRefusedForGood` got 503 without the fix.

## Review

A tester who did not write the fix wiped the only two disks that held some entries on real nodes. The replay got 503 until they were given up, and then 410 at once. The windows before and after the loss were replayed whole. `magpie replay` and `magpie verify` named the loss, and exited with 1.
