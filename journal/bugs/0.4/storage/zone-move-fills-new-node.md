# Old segments filled a small node in a new zone

Status: fixed, by undoing the change that caused it.

Found by a reviewer of the fixes to storage. No release had it.

## How it showed

Three nodes in two zones held 33 MB each. A fourth joined in a third zone, with room for 30 MB. Within seconds it was full and took no new events.
It showed short segments that it could not repair, although every other node had room. Nothing was lost.

## Cause

The fix for [copies that stay in two zones](../../0.5/storage/copies-stay-in-two-zones.md) moved a copy of every old segment to the new zone, for as long as a node there had any room.
Writers had meanwhile made that node a member of their open segments. It missed their last entries, and had no room to fetch them.

## Fix

That fix is undone. Repair moves no copy for the sake of zones alone.

## Cost

The older and milder bug is open again.

## Test

`DrainTest.aSmallNodeInANewZoneKeepsRoomForNewEntries` fails with that change, and passes without it.

## Review

A tester who did not undo the change ran the first case once on real nodes. The small node took no old copies, no node showed short segments, and `status` waited for nothing.
