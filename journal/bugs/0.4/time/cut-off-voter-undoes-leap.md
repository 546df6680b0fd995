# A voter that has missed a leap takes the time back

Status: fixed.

## How it showed

Found by a tester of [the fix for a crash just after a leap](leap-forgotten-after-crash.md). One of three voters was cut off, all clocks were ten minutes fast, and the operator ran `leap`. Eight seconds later the other two voters were killed, the cut ended, and they started again.
Both had the new time on their disks, yet the cluster's time went back by ten minutes (P58). A fourth node that had leapt and ran on went back too.

The groups had sealed ahead, so events were redated to a window ten minutes away, and results were complete but empty (P21). If the clocks were right again, `status` reported nothing. Otherwise it announced another leap in five minutes.

It showed in all three runs with a cut, in one with a pause, and in one with the code before that fix. The leap was kept when the third voter was killed instead of cut off.

## Cause

A voter that started took the time from any voter that had kept one, in `ClusterClock.start`. It compared that with the time which it remembered only if the keeper had no vote. Its `time` file then followed, and the leap was forgotten.
A running node followed the voters to an older timeline as well.

## Fix

A voter that starts, and remembers a time over two seconds after the kept one, now counts the starting voters that remember so too.

- If most voters answer and do not, there was no leap, and it follows them. [A later fix](bad-disk-undoes-missed-leap.md) lets all clocks together overrule that.
- Otherwise, if there are at least two, they ignore the kept time and start as after a crash of all. The voter that missed the leap follows their new timeline.
- If it is the only one, it waits for the silent voters. Its memory may be that of a leap which failed, or of a clock source that ran fast while it was cut off.
  If the cluster goes on without them, after `give-up` or after 30 s with an external ZooKeeper, it believes its memory only if most clocks have reached that time.

Memory does not help if the voters stay down for longer than the leap, since the old time has then passed the remembered one. No seal is ahead of it, unless a node that had leapt ran on.
So a running node no longer follows the voters back to an older timeline, and they take its newer one. They take it only from a member, since a restore drill has the cluster's id and a newer timeline too.

## Cost

A voter whose memory is ahead waits for a silent voter before it knows the time. It needs that voter for the metadata anyway. With an external ZooKeeper the wait is new, and lasts up to 30 s.
The leap was still lost if the clocks were put right and, of the two voters that knew of it, one was given up or erased. [A later fix](last-witness-drops-leap.md) has narrowed that.

## Test

`MissedLeapScenariosTest.aVoterThatWasCutOffDuringALeapDoesNotTakeTheTimeBack` fails without the fix, and so do its variants with mended clocks, with voters that return one by one, with a fourth node and with `give-up`.
`oneVotersMemoryIsNoLeap` and `ifTheThirdVoterIsGivenUpClocksThatDoNotBearTheMemoryOutKeepNoLeap` check that one voter's memory moves nothing.

## Review

A tester who did not write the fix ran seven leaps on three real voters and a fourth node, one of them backwards. In six a voter was cut off, paused or down, and straight after each, two to four nodes crashed. Every leap was kept.
The last restart took almost 100 s, on cores that were so crowded that one start of Java took 30 s. It was not traced.
The tester found that [one bad disk still undid such a leap](bad-disk-undoes-missed-leap.md), as it did before this fix. Five voters, `give-up` and an external ZooKeeper were only read. The changed test is as strict as before.
