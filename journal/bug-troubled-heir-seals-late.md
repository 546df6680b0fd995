# An heir that stalled earlier in the window does not keep its deadline

Status: open.

## How it showed

In the simulation, on full processors, one node's groups stood still for 1.1 s in the middle of a window, which harmed nothing. Five seconds later another node stranded the senders, stalled, and then died.
The first node took one of its logs, and the result took over 11 s (P60), although only one node at a time was at fault. Without the first stall it took 10.0 s.

## Cause

Only a [calm](../docs/failover.md#the-deadline-of-a-result) heir seals by 10 s. A node is not calm for 14 s after any trouble of its own, unless a window has ended and been published since. It then waits for the backlog, as it must after two faults that overlap (P36).

## Fix

None yet. A node would have to tell when its trouble has ceased to hold any sender up, and a mistake there would [cut more backlogs short](bug-deadline-cuts-backlog.md).

## Cost

None.

## Test

`StutterScenariosTest.anHeirThatStalledEarlierInTheWindowSealsInTimeToo`, which is expected to fail.
