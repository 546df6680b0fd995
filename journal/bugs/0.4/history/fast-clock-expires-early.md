# A fast clock source expired data early

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation one machine's clock source ran at double speed. The cluster's time stayed right, but that machine trimmed its logs after little more than half their retention.
After a first fix it still did so while a voter was down, and a clock source that jumped still made data expire early.

## Cause

A log's served time was counted in its owner's elapsed time alone. The first fix bounded it by the cluster's time, but that [runs fast too while a voter is down](../../open/fast-clock-with-a-voter-down.md).
A gap in the owner's elapsed time counted as one second.

## Fix

Served time no longer rests on the cluster's time. From one poll to the next, a node compares its own elapsed time with each voter's, and counts only the share that has passed for most voters.
Of two voters that is the slower, which is always safe here, since keeping data for longer loses nothing. A gap counts for nothing. The polls show a change of speed up to a second late, so data is kept for one second more.

## Cost

Data is kept for a second longer, and does not age while its owner hears no quorum of the voters. Links whose delay varies make it age a little more slowly.

## Test

`ClockRateScenariosTest.aFastClockSourceExpiresNothingEarly`, `aFastClockSourceExpiresNothingEarlyWhileAVoterIsDown` and `aClockSourceThatJumpsAgainAndAgainGainsNothingInAll`.

## Review

Someone else read it, looking for data that no longer expires, and found [one case](nothing-expires-without-first-members.md), which is fixed.
An owner whose polls of most voters take over 500 ms, or are cut off, keeps its data for as long as that lasts.
