# A spooled session's first batch was refused after 75 minutes

Status: fixed in 0.7. From format 12 on, a group keeps the names of forgotten spooling sessions for a day.

Known from the spool's design, and shown by an outside test: after 4,200 other sessions had expired, a batch of 1,000 events got 409 and was deleted.

## Cause

The group had never heard of that session. So it judged the batch by the time before which its source's forgotten sessions had made theirs, and a later job of that source had raised it.

## Fix

`ForgottenSpools` is a second proof that a batch is new: its session's name is not among those forgotten in the last 25 hours. Either proof is enough. It begins from the highest time forgotten so far, so it is sound in a log that was of format 11.

The other option was to send events only after an empty batch had its receipt. That costs each start a round trip, and does nothing for clients of 0.6.0.
The names first counted against the room for sessions. `aHundredThousandSilentSessionsStayInTheBudgetAndKeepNoNewSenderOut` showed that they then kept new senders out.

The outside script no longer fits, since its second job now drains the spool. With another folder for that job, it loses the batch on 0.6.0 and saves it now.

## Cost

Two new items in a checkpoint, and up to a 32nd and a 128th of the memory for sessions. A source that finds no room there is held to its own sessions' times, as before. A group that has no room for a new session still gives up silent ones, and those with a spool last.

## Tests

`SpooledSessionsTest.aFirstBatchThatNeverArrivedHasItsDayWhateverOtherSessionsDo` and the two after it.
