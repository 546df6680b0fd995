# A range of results was refused if its first result expired just as it was asked for

Status: fixed.

## How it showed

Found by a tester of the clients. With results kept for 20 s, one of about 73,000 ranges from window 0 got 410, although a range is cut to the windows that are kept (P45).

## Cause

The node cut the range to the oldest result that it kept, and read that result a moment later. If it had expired in between, its refusal became the answer to the whole range.

## Fix

If the first read fails and the oldest kept result has moved on, the range begins there instead. Over HTTP/1.0, where a range is read twice, the first page is kept from the first reading. If a later page expires during that reading, the range is cut further and measured anew, which was added after the review.
A result that is lost still fails its range, and one that expires after the first was sent still breaks the transfer off.

## Cost

None.

## Test

`ResultsTest.aRangeIsCutFurtherIfItsFirstResultExpiresWhileItIsAskedFor` failed before the fix, and `aRangeIsCutFurtherIfALaterPageExpiresWhileItIsMeasured` before that addition. The tester's case meets the race too seldom to prove anything.

## Review

A tester who did not write the fix asked real nodes that kept results for 20 s for about 84,000 ranges from window 0. Over HTTP/1.1 none got 410. Over HTTP/1.0 one of about 11,000 did while nodes were paused and restarted, and none of 48,000 without faults.
A result after the first page that expired while the range was measured gave just that answer in a test, and no longer does. In the run with faults, the answers were also checked for gaps and for their length, and all were right.

Another tester who did not write the fix read the addition, and asked for about 3,600 such ranges over HTTP/1.0 while real nodes were stopped, killed and paused 24 times. None got 410 or had a gap. Eight ended short of their declared length, and their cause was not traced. So few requests may not have met the race.
