# A few heavy sources of spans could lock out the light ones

Status: partly fixed.

## How it showed

It was found by reading, and the test then showed it. Some sources in turn sent spans until they got 429. After that a source with a single span got 429 too, for up to six minutes (P67).

## Cause

Since [each span is remembered](bug-spans-in-other-company.md), the table is what an overload of spans fills first. A source could take two thirds of what was free, and nothing is forgotten early,
so each left the next a third. Its last batch was not counted at all, and neither was a new source's first. About five sources used up the rest.

## Fix

The batch itself now counts towards its source's share. Once less than an eighth of the room is free, the share falls with the square of what is free, so that n heavy sources leave about 1/(16 n) of the room.
A source that would hold under 1/4096 of the room is refused only when its token's share or the room is used up.

## What is left

After ten heavy sources in turn, a source that wants a quarter of an equal share is still refused, until their spans expire. By calculation, about 35 names that choose their batches' sizes can still use up the whole room.
Senders that share one token leave [a fifth to the other tokens](../docs/security.md#limits-for-each-token), as before.

While the first source fills the table, a group cannot tell whether others will follow. If it takes those spans, it must keep them for six minutes (P80), and cannot give their room to anyone.
If it keeps an equal share for each of a hundred sources that may come, a single server gets 18 spans a second. That would refuse most honest users of an idle cluster, and was not built. An index over the log would lift the limit itself.

## Cost

Forty equal sources get 1,797 spans a second where they got 1,845, and 1,431 for 1,476 with a token. One source gets as much as before.

## Test

`SessionsTest.heavySourcesThatComeInTurnLeaveRoomForLightOnes`. `heavySourcesThatComeInTurnLeaveALighterOneAllThatItNeeds` shows what is left, and is expected to fail.

## Review

Someone else only read this fix, and found nothing beyond what is left above. Only new spans are held against a share, so the retry of a saved span is never refused for it.
