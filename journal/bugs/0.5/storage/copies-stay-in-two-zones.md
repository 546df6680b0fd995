# Segments that began while a zone was away stayed out of it

Status: fixed, at the second try.

## How it showed

Found by a checker of the promises, on real nodes in three zones. One zone's only storage node was killed for 5 s. Fifty seconds after all was well again, 22 segments still had two of their three copies in one zone (P74). Nothing was lost.

## Cause

Writers move to a better spread by themselves, but repair replaces a closed segment's member only if that is gone, is draining or shares a machine.

## What was tried

For a short time, repair also replaced one of two members that shared a zone, if the node that would take its place lay in a zone without a copy. The test below and the checker's case then passed.
But that [filled a small node in a new zone](../../0.4/storage/zone-move-fills-new-node.md), which left new segments short of a copy. That is worse than three whole copies in two zones, so the change was undone.

## Fix

Repair makes the same move again, but for one segment at a time, and only if half of the new member's space is still free afterwards (`ZoneMoves`). The segment's last entry tells its size.

We first asked only whether half was free beforehand. The test's small node filled up again, since one segment can be larger than the other half.

## Cost

A zone that returns, or a new one, copies what it lacks at a segment every two seconds at most. Copies stay where they are while the zone's node is more than half full.

## Test

`DrainTest.whatWasWrittenWhileAZoneWasAwayGetsACopyThereToo` had been expected to fail. `aSmallNodeInANewZoneKeepsRoomForNewEntries` passes unchanged.
