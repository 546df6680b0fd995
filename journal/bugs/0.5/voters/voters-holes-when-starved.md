# Two voters found holes in their logs after a plain restart

Status: fixed. A developer saw it once, in a run of the tests on a machine that was badly short of CPU.

## How it showed

In `VoterSearchTest.oneBadDiskLosesNoCommittedWrite`, seed 0, three new voters were stopped and started again. Two then said "its log has holes", and all three waited. No disk had been harmed yet.
Fifty such restarts beside 60 busy threads did not repeat it. The files were not kept, so the cause below is matched to that run only by its symptom.

## Cause

A new leader of ZooKeeper first starts its server, and then sets its tree's position to the last one that it has given out. If its thread stalls between the two, that is the position of a write which is still under way.
If the term ends before the write is committed, the tree claims a write that it lacks. That voter wins the next election with it, and records that its epoch begins after that write, which it never sends.
It takes a snapshot itself. Both followers find the gap at their next start.

Reading showed a second way. A leader sends a write to its followers before it hands it to its own log. If the term ends between the two, it may apply a write that it never logs.

## Fix

The position is set before the server starts, and ZooKeeper's later call is ignored. A voter whose tree is ahead of its log at the end of a term takes a snapshot.

## Cost

None that matters: one more snapshot, after a rare end of a term.

## Test

`StalledLeaderTest` holds the leader's thread at that point. Without the fix, two voters report holes and all three wait, as in the first run.
`DatabaseTest.aWriteThatWasAppliedButNeverLoggedLeavesNoHole` fails without the snapshot.
