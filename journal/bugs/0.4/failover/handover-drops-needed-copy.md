# `replace-voter` took a lagging voter for one that had caught up

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One follower was cut off from the leader, and the seat of the other was passed on all the same. That left one current copy. When its disk was lost, two empty voters and the lagging one elected a leader, and committed metadata was gone.

## Cause

The check asked whether a voter was proven, which only says that it caught up once. And a leader counted any number of empty voters as its backers.

## Fix

The heir notes how far the voters are, makes a write, and counts only those that then log something later. Separately, a leader counts at most one empty voter, so a second lost disk makes the voters wait.
The heir still begins with an empty database, so it is the one allowed bad disk until it has caught up.

## Cost

A handover takes one more write and at least 50 ms more, and a second more when a voter lags.

## Test

`FormerVotersTest.noSeatPassesWhileAnotherVoterIsProvenButLags` and `twoEmptyVotersDoNotReviveTheDiskOfTheThird`. With the fix taken out, `VoterSearchTest.noChangeOfAVoterLosesACommittedWrite` finds it too.

## Review

Someone else read the fix and its test, and found no way round it. They ran no new attack on it.
