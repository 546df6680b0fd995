# A zone that lost packets before it died stopped logs until it returned

Status: partly fixed.

## How it showed

A tester of the core ran five machines in three zones. One zone's links lost 15% of their packets for 8 s, and then its two machines were killed.
Four to six groups stayed unserved, "waiting for storage node n1 or n4". Nothing was lost. Our own run showed it at the first loss of a zone.

## Cause

A writer in the failing zone saw the members in other zones lag, and marked them slow. `Health.choose` spread only among fit nodes, so the next segment had two of its three members in the writer's own zone.
A takeover needs two members.

## Fix

The writer's own zone is the last to get a second of three copies. A slow machine is replaced in a third zone if one has a further machine.
If several machines seem slow or down at once, one that is merely slow is preferred to a second in the own zone. A hung or full one is not. A segment with two members there rolls over as soon as the choice would differ.

The first attempt doubted slowness only if it showed in two zones. That passed five losses of a zone and failed the sixth.
A build that logged each choice of the own zone then showed a further case: one machine of the other zone seemed slow, and its neighbour down. So both count now.

To let a takeover believe the one member that is left was turned down. That member could be the one bad or resumed machine which three copies are there to outvote.

## Cost

If both machines of another zone really are slow, or one is slow and one is down, receipts wait for the slow one. Before, they left that zone.

## Test

`FailingZoneTest`. Its first test, and an earlier form of the others, failed without the fix. In the tester's case, the cluster now went on after 6 of 6 losses of a zone, in 4 to 7 s.

## What remains

The own zone still gets two copies if all machines of another zone seem down, or on four machines if one seems slow. Both look just like a fault that the cluster must go on beside.
A writer on a node without storage does not use its zone.

`UnevenZonesTest.theLogOutlivesAZoneWhoseLinkMadeOneOtherMachineSeemSlow` is expected to fail.
