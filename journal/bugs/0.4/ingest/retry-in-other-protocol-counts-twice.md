# A very old retry in the other protocol counted twice

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A batch was saved through the binary protocol. Its session expired, and so many others expired after it that its tombstone was dropped. The same batch was then sent as JSON and was saved again.
It also happened the other way round, and a withdrawal of such a batch said that nothing was saved.

## Cause

Of a session that is wholly forgotten, a group keeps only a time before which its batches were made. That works only if every try has the same time. But a try with a stamp was known by the stamp,
and one without by its latest event. Tries with `may_differ` had a like gap, since a later try can have a later event.

## Fix

The session's name now decides which time counts, as it already did for timed sessions. In a session whose name begins with `stamped:` it is the stamp, which JSON can now carry too. There, a try
without a stamp is answered if the batch is still in the session's history, and is refused otherwise. In any other session it is the latest event's time, and a stamp is ignored. The Java client names its sessions in the new way.

A try with `may_differ` is remembered by its latest event but checked by its earliest, so it is refused if it has any event in common with a forgotten try. Tries with nothing in common cannot be
recognised at that age, but no event counts twice through them.

The other way would have been to keep both times for every batch, and to check both. It was rejected on paper: a Java client whose own clock is far off would then get 409 for new batches, which is what stamps are there to prevent.

## Cost

The protocol changes. A sender of its own making that stamps its batches must name its sessions `stamped:...`, or it is treated like one without stamps. Each batch of the Java client is 8 bytes longer.

## Test

`SessionsTest.aRetryWithOrWithoutAStampIsNeverTakenTwice` and `SessionsTest.aTryThatMayDifferIsNotTakenAgainBecauseItHasGainedALaterEvent`.

## Review

Someone who did not write the fix read it for tries with and without stamps, `may_differ`, withdrawals and empty batches, and found no way to count an event twice.
No test showed that the Java client names its sessions in the new way, so `MagpieClientTest.itsSessionIsAStampedOne` was added.
