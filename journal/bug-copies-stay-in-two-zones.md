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

## Review

A tester who did not write the fix ran five real nodes in three zones through 89 steps of faults and healing, and none of 31,058 events was lost or doubled. A node that joined in a third zone fetched the old segments within seconds.

If that node was smaller than what the cluster kept, the moves filled it, in both of two runs. It then had no room for new events, and showed two or three short segments for as long as it was watched, which was up to 75 s.
Nothing was lost. That did not happen before the fix, or if the node joined a zone that had copies already.
