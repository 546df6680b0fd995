# A voter that has missed a leap takes the time back

Status: open.

## How it showed

Found by a tester of [the fix for a crash just after a leap](bug-leap-forgotten-after-crash.md). One of three voters was cut off, all clocks were ten minutes fast, and the operator ran `leap`. Eight seconds later the other two voters were killed, the cut ended, and they started again.
Both had the new time on their disks, yet the cluster's time went back by ten minutes (P58). A fourth node that had leapt and ran on went back too.

The groups had sealed ahead, so events were redated to a window ten minutes away, and results were complete but empty (P21). If the clocks were right again, `status` reported nothing. Otherwise it announced another leap in five minutes.

It showed in all three runs with a cut, in one with a pause, and in one with the code before that fix. The leap was kept when the third voter was killed instead of cut off.

## Cause

A voter that starts takes the time from any voter that has kept one, in `ClusterClock.start`. It compares that with the time which it remembers only if the keeper has no vote. Its `time` file then follows, and the leap is forgotten.
A running node follows the voters to an older timeline as well, unless their clocks bear its own out on the same timeline.

## Fix

None, and none was tried. Voters that start could refuse a kept time that lies well before the one which most voters remember, and begin a new timeline from that. The third would then follow them.
One voter's memory must not be enough for this, since it may be that of a leap which failed.

Until then, after a leap, restart the other voters only once every voter that runs shows the new time.

## Cost

None.

## Test

`MissedLeapScenariosTest.norDoesOneThatWasCutOff` is expected to fail. `aVoterThatWasDownDuringALeapDoesNotTakeTheTimeBack` is the same case without the trigger.
