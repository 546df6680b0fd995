# A publisher with two bad links lost its log for detours that led nowhere

Status: partly fixed.

## How it showed

Seed 1 of `FailoverScenariosTest.anOwnerThatOneOfFiveNodesCanStillReachForItsStandbyKeepsItsLogs` began to fail after unrelated changes, and so did 8 of its first 60 seeds. The results log was taken over once without need. Results stayed complete.

## Cause

When an owner does not answer, the publisher asks by way of another node, and chose that by the window's number alone. It could be the other node that it did not reach.
If that happened in overlapping windows, the publisher reported for over a second that no parts arrive, which is a stall.

## Fix

A detour passes over the nodes that were asked for this window and have not replied, unless no other is left.

**Still open:** seed 48, alone of those 60, still moves the results log once for a stall of 1.1 s. Its cause was not traced, and it has no test of its own yet.

## Cost

None.

## Test

That scenario, unchanged.
