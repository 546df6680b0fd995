# After a suspension of all machines the time is behind for five minutes

Status: open.

Found by the checks from outside of commit d1b29dd.

## How it showed

The machine that ran a local cluster was suspended for 20 s. Afterwards results trailed the time of day and many events were redated, for five minutes instead of the 90 s in which Magpie promises to resume.

## Cause

Every clock has stepped ahead, and no elapsed time has. On that machine `CLOCK_BOOTTIME` did not count the suspension either. One bad time server looks exactly the same to every node, and Magpie promises that this moves the time only after five minutes.

## Fix

None is possible while both promises stand, since the two cases give the same readings and demand opposite answers. Magpie keeps the safer promise. Nothing is lost or counted twice, `status` reports the disagreement, and `magpie leap` ends the wait at once.

## Cost

None.

## Test

`SuspensionScenariosTest.theTimeIsRightWithin90SecondsAfterAllMachinesWereSuspended`, which is expected to fail.

## Review

Someone else only read it, and agrees that the two cases give the same readings.
