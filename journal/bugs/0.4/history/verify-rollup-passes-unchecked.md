# verify --rollup passed windows that it did not check

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

For a range that reached a thousand windows into the future, it printed "ok" and exited with 0. By reading, a rollup that wrongly dropped a window under any reason passed too.

## Cause

The command took the rollup's word for the windows that it left out, and judged only the rest.

## Fix

Any window that the rollup leaves out whole makes the command fail, whether the reason is true or not. It still checks the rest, and names what it could not check.

## Cost

A range with a window whose summary was not stored, or has expired, no longer passes.

## Test

`VerifyCommandTest.aRollupThatLeavesOutAWindowIsNoPass`.

## Review

A reviewer only read the fix, and found no way round it.
