# A takeover forgot the events that broke a watermark

Status: fixed in 0.7. A replay counts them as the owner did.

An outside test of the core had a sender break its watermark with 25 of each 1,000 events. Every window was rightly `cut_short`, but the window in which the owner was killed passed as complete, at 4 kills of 4.

## Cause

The owner counted the old events of a batch. A replay had only the batch's head, and counted one. So the group's state was not a function of its log. The roster's count of late events had the same flaw.

## Fix

`BatchHead.eventsBefore` is the one question, and a replay answers it from the entry's column of times, through `ReplayedHead`. That needs no list of names, and no new format. Entries of format 10 and earlier keep the estimate.

## Cost

A replay decodes the times of a batch that has both old and new events. Other batches cost one small object more.

## Tests

`LoggedListsTest.aReplayCountsTheEventsThatBreakAWatermarkAsTheOwnerDid`.
