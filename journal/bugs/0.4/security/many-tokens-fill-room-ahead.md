# Many tokens, or one source, could use up the room for what is dated far ahead

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected from reading, and the tests then showed it. Once thirty tokens had each taken all that they could, a batch with an event in the far future got 409 from any other token, and such a span was rejected.
One source could do the same to all others that share its token, or in a cluster without tokens.

## Cause

A token could hold as much as it left free. Each further token halved what was left, and nothing in that room expires soon. Sources had no limit of their own.

## Fix

`ScarceRoom` keeps a quarter of the room in equal parts for all tokens that may send. The node that takes a batch knows their number from its tokens' file, and passes it on with the token's limits.
Beyond its part a token may hold as much as it leaves free of the other three quarters, and a source as much as it leaves to its token.

## Cost

A token that is alone gets three eighths of the room, not a half, and a source that is alone gets about half of what it got. On a heap of 2 GB the parts together are about 220 sessions, so with over a hundred tokens a part is too small for one.
Many sources of one token can still use up that token's room. Forwarded batches have one more number.

## Test

`SessionsTest.allOtherTokensTogetherCannotUseUpTheRoomForWhatIsDatedAhead`, `SessionsTest.aSourceCannotUseUpTheRoomForWhatIsDatedAhead` and `GrantTest.aGroupIsToldHowManyTokensMaySend`.

## Review

Someone else only read this fix, with its tests, and found nothing beyond the cost above.
