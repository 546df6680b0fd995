# Two bad links can stop all of a node's exports

Status: open.

## How it showed

In a simulation of five nodes, one lost its links to the owner of group 0 and to the first of the other members. Four tries in 32 s to have the spans' attributes confirmed all failed, although two nodes could have relayed them. Each such failure is a 503 for an export.
With the second member cut off instead of the first, all four succeeded. P60 covers this only if two bad links of one node count as one node at fault.

## Cause

[Every second try goes through a third node](bug-bad-link-stops-all-exports.md), but each extension begins its count anew. Over silent links its 5 s hold only three tries, so the one relay that it asks is always the same.

## Fix

None has been tried. The turn of the relays could go on from one extension to the next.

## Cost

None.

## Test

`SpanAttributeScenariosTest.soDoesOneThatIsCutOffFromItsFirstRelayToo`, which is expected to fail.
