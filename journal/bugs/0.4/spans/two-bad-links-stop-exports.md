# Two bad links can stop all of a node's exports

Status: fixed.

## How it showed

Found by a reviewer of the fix for one bad link. In a simulation of five nodes, one lost its links to the owner of group 0 and to the first of the other members. Four tries in 32 s to have the spans' attributes confirmed all failed, although two nodes could have relayed them. Each such failure is a 503 for an export.
With the second member cut off instead of the first, all four succeeded. P60 covers this only if two bad links of one node count as one node at fault.

## Cause

[Every second try goes through a third node](bad-link-stops-all-exports.md), but each extension began its count anew. Over silent links its 5 s hold only three tries, so the one relay that it asked was always the same.

## Fix

Such a try asks three nodes at once, and takes the first answer. If all three fail, the next try asks the three after them, also in a later extension.
To carry the turn on from one extension to the next would have been enough to recover, but each unreachable relay would then have cost an export a 503.

## Cost

The owner of group 0 gets up to three equal requests where it got one, and only after a direct try has failed. It already had to cope with repeats. A node that reaches neither the owner nor any of three relays still answers 503 once for each three that it tries.

## Test

In `SpanAttributeScenariosTest`, `aNodeThatIsCutOffFromTheDecidingGroupAndItsFirstRelayStillTakesExports`, `itsFirstExportIsNotRefusedForThat` and `aNodeThatReachesOnlyItsLastRelayFindsIt` all failed before the fix. The links were cut only in the simulation.

## Review

A tester who did not write the fix cut one of five real nodes off from the owner of group 0 and from one more node, and sent it six spans that were dated ever further ahead. Three were saved, and two with the build before the fix, so the run does not tell the builds apart.
The others got 503, because the owner of group 0 or of another group did not answer. So two bad links still cost some exports a retry. Those refusals were not traced.
