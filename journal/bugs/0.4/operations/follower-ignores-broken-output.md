# `verify --follow` ran on although its output could not be written

Status: fixed.

Found by a tester of the commands, and independently by a tester of operations.

## How it showed

`verify --follow` ran on for 12 s, until it was ended, although none of its verdicts could be written (P88). It would have replayed every event for ever, with nobody to hear of it.

## Cause

A command's output is checked for errors when the command ends, and this one does not end by itself.

## Fix

It checks its output after each verdict, and exits with 1 and the reason, as `top` does.

## Cost

None.

## Test

`VerifyCommandTest.aFollowerEndsOnceItsOutputCannotBeWritten` ran into its time limit before the fix.

In the second tester's case, on a real node, the command now exits with 1 both on a full device and after its reader has left.

## Review

A tester who did not write the fix ran `verify --follow` against real nodes with a full device, also with `--json`, with a closed output, and into `head -1`. Each time it exited with 1 within 7 s of its start.
