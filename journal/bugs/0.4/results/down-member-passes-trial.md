# A storage node that was down passed the publisher's trial write

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in the simulation. Of the results log's three members one was paused and another's disk hung. With a `partial_after` of 2 s, a publisher without groups gave up every group,
and the empty result became durable when the member woke. That window stayed partial for good (P53).

## Cause

The publisher gives no group up while too many trial writes are unanswered. A member that is down is sent none, and so counted as one that had answered. So did one whose trial had failed.

## Fix

A quorum of members must be up, and have no trial that is open or has failed.

## Cost

None.

## Test

`PartialResultScenariosTest.aMemberThatIsDownDoesNotPassItsTrial`.

## Review

A second engineer only read the fix, looking for a way in which a failed trial could put partial results off for ever, and found none.
