# A voter that listed five voters in a cluster of three exited

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The node learnt the true list from the others, and then stopped with a `NullPointerException`.

## Cause

`LeaderFitness` went on probing two seats that no longer existed. The voter's server also kept counting five.

## Fix

The number of seats is part of a voter's place, so the voter starts again when it changes. Until then the missing seats are not probed.

## Cost

None.

## Test

`SeatCountTest.aNewDiskThatListsFiveVotersTakesItsSeatAmongThree`.

## Review

A second engineer tried an empty disk that lists three of five voters, one that lists three in another order, and five listed by all after a crash that emptied one of three disks.
The first two took their seats. In the last, all waited and named whom they waited for. No voter exited, and none lost a write.
