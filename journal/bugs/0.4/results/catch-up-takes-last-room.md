# Overdue results took the last room on the disks

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A scenario for [the spent reserve](../../open/reserve-used-up.md) failed with a retention of 150 s, and was given one of 90 s in the belief that the disks were simply too small. A trace of the first form showed more.
After an expiry, over 130 overdue results were written in one burst, the disks were full to the last byte, and no result came ever again.

## Cause

Rationing builds up a backlog, and ended altogether as soon as the disks had some room. An owner hears only a few times a second that they are spent again, which is too late for a burst.

## Fix

After a spell of rationing, an owner writes at most ten seals or results a second, or four in each window if that is more. That lasts as long again as the spell did, and now 30 s at most.

## Cost

Results catch up more slowly. At first a day's backlog of ten-second windows took a quarter of an hour.

## Test

`SmallDiskScenariosTest.overdueResultsLeaveRoomForTheNextExpiry`. `theClusterGoesOnByItselfOnceItsEventsHaveExpired` has its first form back, and passes with both retentions.

## Review

Someone else only read the fix. The pace is over twice that of the windows, so the backlog ends before the pacing does. A new owner was not held back, which [a later fix](../../open/reserve-used-up.md) has closed.

## Review

A reviewer took the pace out, and two scenarios of `SmallDiskScenariosTest` stopped for good, so it is needed. Its cost [broke the promise to be on time within 90 s](../storage/slow-catch-up-with-room.md), which is mended.
