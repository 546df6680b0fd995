# A port that was missed once hid why the voters wait

Status: fixed. Found by a developer, when a test failed on a busy machine.

## How it showed

In `LostVoterTest.fourOfFiveWaitForAFifthThatHasOnlyLoggedTheLastWrites`, four voters rightly waited for a fifth that was ahead. But three of them said only that they could not reach another's `quorum_port`, which was not blocked.

## Cause

A voter remembers a leader that did not answer until it serves again, and that reason took the place of the writes that it lacks. Why the leaders had not answered was not traced.

## Fix

The voter gives both reasons.

## Cost

A longer line in `status`, which may still name a port that is open.

## Test

`GuardTest.aLeaderThatWasOnceMissedDoesNotHideTheVoterThatIsAhead`.
