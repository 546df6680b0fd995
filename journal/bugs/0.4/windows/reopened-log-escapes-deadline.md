# An owner that had to open its log again escaped the deadline of a result

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In one of 400 random simulations with one faulty node, a result took 11.06 s (P60). The node's way to storage was slow, the processors were full, and one of its writers gave up while the window was held.

## Cause

The time for which an owner has held a window belonged to the tenure. It was 0 while the log was being opened again, and began afresh afterwards.

## Fix

A tenure takes that time over from the one before it on the same node and in the same epoch. That result now takes 7.2 s.

## Cost

An owner that has lately stalled can lose its log in the middle of replaying it again.

## Test

`StutterScenariosTest.aLateFailureOfItsWriterHoldsNoWindowForLong`.

## Review

Someone else only read the fix, and found no fault. The time is handed on only within one epoch on one node, so a new owner still begins at nothing.
