# Segments that began while a zone was away stayed out of it

Status: fixed.

## How it showed

Found by a checker of the promises, on real nodes in three zones. One zone's only storage node was killed for 5 s. Fifty seconds after all was well again, 22 segments still had two of their three copies in one zone (P74). Nothing was lost.

## Cause

Writers moved to a better spread by themselves, but repair replaced a closed segment's member only if that was gone, was draining or shared a machine.

## Fix

Repair also replaces one of two members that share a zone, if the node that would take its place lies in a zone without a copy. As in every such move, the new member copies the segment first, and enters the manifest second.
Each move adds a zone, so they come to an end.

## Cost

A zone that returns fetches what was written without it. A cluster that gains a second or third zone moves one copy of all that it keeps there, as far as that zone has room, and shows short segments meanwhile.
The replaced copies take their room until the segments are trimmed.

## Test

`DrainTest.whatWasWrittenWhileAZoneWasAwayGetsACopyThereToo` fails without the fix. The checker's case and the audit's drill `copies` then passed once each on real nodes.
