# Repeated jumps of a clock source added up

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`ClockRateScenariosTest.aClockSourceThatJumpsAgainAndAgainGainsNothingInAll` failed once other changes had given its seed another course. The node whose clock source jumped was 1.9 s ahead of the cluster's time, where a second is allowed.
Cut off from the voters, it was 4.9 s ahead after two seconds. Such a node seals its windows early (P58).

## Cause

A node leaves out a gap in its elapsed time until a poll has told it the time, but counted the first second of each gap. A jump also spoils the poll that is under way, so several could come before one ended.

## Fix

Only the first gap since the last poll has its second counted.

## Cost

A node that is really paused again and again while it cannot reach the voters falls behind by one more second for each further pause, until it reaches them.

## Test

`ClockRateScenariosTest.jumpsDoNotAddUpWhileNoPollCanCorrectThem`. The first test is unchanged, and passes.
