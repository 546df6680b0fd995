# Segments that began while a zone was away stayed out of it

Status: open. A fix was tried and undone.

## How it showed

Found by a checker of the promises, on real nodes in three zones. One zone's only storage node was killed for 5 s. Fifty seconds after all was well again, 22 segments still had two of their three copies in one zone (P74). Nothing was lost.

## Cause

Writers move to a better spread by themselves, but repair replaces a closed segment's member only if that is gone, is draining or shares a machine.

## What was tried

For a short time, repair also replaced one of two members that shared a zone, if the node that would take its place lay in a zone without a copy. The test below and the checker's case then passed.
But that [filled a small node in a new zone](bug-zone-move-fills-new-node.md), which left new segments short of a copy. That is worse than three whole copies in two zones, so the change was undone.

A later fix must leave the new member room for new segments, for instance by moving copies only while half of its space is free. That was not tried.

## Test

`DrainTest.whatWasWrittenWhileAZoneWasAwayGetsACopyThereToo` is expected to fail.
