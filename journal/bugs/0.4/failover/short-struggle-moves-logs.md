# A short struggle of most machines moved all their logs

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Two of three full machines had slow storage for 3.5 s, and the third took all their logs. Version 0.2 moved none. Its test had been replaced
by one that allowed the moves, and the test that a deposed owner's mark is not followed had been deleted.

## Cause

A standby set an owner's stall only against its own.

## Fix

It now also sets it against the stall that more than half of the nodes it hears have. That excuse lasts 12 s, so the logs of a majority that
goes on struggling still move, once each. Both tests are back.

## Cost

For 12 s after such a struggle begins, a stall of up to 3.2 s is excused in any owner.

## Test

`OverloadScenariosTest.aShortStruggleOfMostMachinesMovesNoLog` and `StandbyTest.theMarkOfADeposedOwnerIsNotFollowed`.

## Review

A second engineer only read the fix. The excuse ends although the struggle goes on, as it should.
