# A try that may differ could vouch for a retired region

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected by reading, and the test then showed it. A batch that was made up after its region had been retired got a receipt, and its event in that region was saved (P30).
It needs a spread at which a source's shards lie in several groups, which is not the default.

## Cause

A retired region [passes if a group has saved this very digest](region-limit-bypass.md), since that shows that the events were once let in. But one kind of try left its digest without having been let in as a whole.
With `may_differ`, a group that has saved any try of the number answers for its piece, so that piece's regions were not checked. The other groups saved their pieces under the new digest.
Once the first group had forgotten the session and its tombstone, the same try found that digest, and the unchecked piece was saved as new.

## Fix

Such a try now saves its other pieces under a digest with another key, which vouches for nothing. And a group that has said that it saved some try gets a piece without events, since it may forget the session between the question and the piece.
To refuse these tries would have been simpler, but every try that may differ is promised a receipt (P26).

## Cost

A try that may differ, has a refused region and is saved in part asks its groups a second question.

## Test

`RegionScenariosTest.aTryThatDiffersLetsNoEventIntoARetiredRegionWhoseGroupHasForgottenTheSession` got 200 before the fix, and gets 409. No test lets a group forget in the moment between the question and the piece.

## Review

Someone else read the fix for false receipts and found none: a piece without events goes only to a group that has said, once that was durable, that it saved some try.
They also sent such a try before each of 24 seals, and delayed its piece, while the group forgot the session. The try got a receipt, then 409, then 400. The answers were the same without the empty pieces, since a group first shrinks a session and forgets it only many seals later.
