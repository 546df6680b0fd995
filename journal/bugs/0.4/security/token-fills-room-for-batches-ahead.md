# One token could use up the room for batches that are dated ahead

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading, and the test then showed it. After about a thousand batches with an event in the far future from one token, such a batch from any other token got 409, for good.
The room for trace exports that are dated ahead could be filled in the same way.

## Cause

Both kinds of room were counted for the whole group, and not for each token.

## Fix

Each token's account counts what it holds of both, and a token may hold only as much as it leaves free (`Account.mayTakeAnother`). A cluster without tokens is as before.

## Cost

A token that is alone gets half of the room that it had. Each further token that fills its part leaves half of the rest, so about ten such tokens together could still use it up. [That was fixed later](many-tokens-fill-room-ahead.md), by another rule.

## Test

`SessionsTest.aTokenCannotUseUpTheRoomForWhatIsDatedAhead`.

## Review

Someone who did not write the fix only read it, and found no fault.
