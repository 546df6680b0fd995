# Healthy groups give up on senders that another group or a long split holds up

Status: open.

## How it showed

Five real nodes were split into two and three for 17 s, and clients reached all of them. Of 16 windows in a row, 23 to 49% were redated, in all groups (P36). That was before [the roll call](bug-stranded-senders-redated.md), and it was not traced. With it, one of two shorter splits still redated 11% of a window.
The simulation shows what the roll call leaves: a group has no owner for 14 s, its senders wait for their receipts, and the other groups of those senders redate their backlog.

## Cause

A group that nobody serves reports no stall. The other groups learn only that a node is silent or holds batches, and wait at most 8 s for that, since a result is promised within 11 s while one node is at fault (P60).

## Fix

None has been tried. The roll call could count a group without a serving owner as a stall. The healthy groups would then delay the partial result (P62) for as long as they wait, so that needs a choice between the two.

## Cost

None.

## Test

`HeldUpSendersScenariosTest.aWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner`, which is expected to fail.
