# The time went back after the voters were suspended

Status: partly fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

All voters were suspended for a minute while three other nodes went on. When they woke, the others set their time back by that minute, and no result came until it had passed again.

## Cause

A node followed the voters' median in either direction. A time that another node had kept counted for nothing, even if every voter's clock showed it.

## Fix

A node no longer goes back from a time that most of the voters' clocks bear out. It tells its time when it polls, and a voter that is behind fetches that time and takes it on the same condition.

One case is open. If most voters were suspended and their clocks stood still too, nothing bears the later time out, and it still goes back. A node then sees just what it would see if its own clock source had run fast
while it was out of touch. Following the later time would let that one machine move everyone's time, which is the worse fault, since nothing undoes a seal.

## Cost

The question for the time has a new field.

## Test

`ClockScenariosTest.votersThatWereAllSuspendedCatchUpWithANodeThatRanOn`. The open case is `SuspensionScenariosTest.theTimeDoesNotGoBackToMostVotersWhoseClocksStoodStillWithThem`, which is expected to fail.

## Review

Someone else only read it, and found no new fault.
