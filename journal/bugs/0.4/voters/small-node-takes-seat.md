# A small node could be given a vote

Status: fixed.

## How it showed

Found by a tester of the operator's tasks, by reading. A configuration with `small = true` cannot have the role `voter`, yet `replace-voter` gave such a node a seat.

## Cause

Only the configured roles were checked, and an heir needs no role.

## Fix

`Handover` refuses a small heir with 409. An heir that is later restarted with `small = true` still keeps its seat, since refusing to start would cost a voter.

## Cost

None.

## Test

`HandoverTest.aSmallNodeTakesNoSeat` fails without the fix.

## Review

A tester who did not write the fix saw `replace-voter` refuse a real small node, with the seats unchanged. The node took the seat once it was no longer small, and the cluster went on without another voter after that node was made small again.
