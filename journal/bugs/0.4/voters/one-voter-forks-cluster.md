# A configuration could change the number of voters

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One voter of three was restarted with only itself in `voters`. It led a store of its own, and both halves gave receipts. In the other direction, a single voter was accepted as one of three.

## Cause

The seats were written to disk only after a handover, so until then the configuration decided what a quorum was.

## Fix

A voter writes the seats down once it has served, and its history holds their number as well. The configuration yields to the first, with a warning. If that file is lost, the second makes the voter wait.
Such a voter no longer takes a list of another length from other voters either.

## Cost

A cluster of one voter cannot be grown to three by editing its files. The documents never allowed that.

## Test

`SeatCountTest`: `aVoterThatListsOnlyItselfDoesNotLeadAlone`, `aVoterThatListsOnlyItselfAndHasLostItsListOfSeatsDoesNotLeadAlone` and `aSingleVoterWaitsAndStaysSingleWhenAllAreConfiguredForThree`.

## Review

Someone else read the fix and its test, and found no way round it. They ran no new attack on it.
