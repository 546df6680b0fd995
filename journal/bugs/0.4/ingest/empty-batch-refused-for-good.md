# Empty batches got 409 once a group had forgotten old sessions

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

In a cluster that had been in use for a while, a new session's first batch was saved, but its watermark without events got 409, and so did all later ones.

## Cause

A batch without a stamp is dated by its latest event. One without events was dated at zero, which is before everything that a group has forgotten.

## Fix

A batch that has no events at all cannot count twice, so its time is not checked. The empty piece of a larger batch has that batch's time and is still checked, and so is a withdrawal.

## Cost

None.

## Test

`SessionsTest.aBatchWithoutEventsIsTakenThoughEarlierSessionsAreForgotten`.

## Review

Someone who did not write the fix only read it. An empty batch that revives a forgotten session does not let an old retry in, because that session still has its source's bound on times.
