# The disk of a drill moved the real cluster's time

Status: fixed. [The floor in the metadata](../../../decisions/time/time-floor.md) has since replaced both this fix and the one that caused the bug.

## How it showed

Found by a tester who attacked [the fix for a lost leap](last-witness-drops-leap.md), which caused it. One of three real nodes got the disk of a restore drill whose clocks had been a day ahead, and the cluster leapt a day against three right clocks.
It did so with an external ZooKeeper, and with built-in voters if that disk lacked its folder `voter`.

## Cause

A node restored the timeline on its disk unless the other voters contradicted its history. With no history, there was nothing to contradict.

## Fix

A node that starts without a voter's history forgets the timeline in its file `time`, and keeps only the time. It then follows the others, as it did before that fix.
It rewrites the file before its voter starts. Otherwise the voter would fetch the cluster's history, and the drill's timeline would be believed at the next start.

Storage also notices such a disk, but only seconds later and only on nodes with that role, so the time does not wait for its verdict.

## Cost

The earlier fix no longer helps with an external ZooKeeper, or if the last witness has lost its metadata. That case is [open again](last-witness-drops-leap.md#what-remains).
If the file cannot be rewritten, the node logs that, and forgets the timeline only until its next start.

## Test

`TimeFileTest.aTimelineWithoutAVotersHistoryIsForgottenForGood` fails without the fix, and `aTimelineBesideAVotersHistoryIsKept` checks the opposite.
On real nodes the time stayed right in one run of each case. In the one with built-in voters, the node was also restarted once more.

## Review

A tester who did not write the fix reran both cases on three real nodes, once each: with an external ZooKeeper, and without the folder `voter`. The time stayed right.
A real leap was still restored after one of its two witnesses was erased. A failure to rewrite the file `time` at the start was not tried.
