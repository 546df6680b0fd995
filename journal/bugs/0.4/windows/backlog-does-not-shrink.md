# A long backlog of results could fail to shrink

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The simulation had made folds up to five times cheaper with short windows, since a few seeds did not catch up in time after their faults. At
the earlier price, seeds 2719 and 3283 still failed at `d1b29dd`. Seed 847 failed even at the lower price once the detector had changed.

## Cause

A group kept at most 32 parts, however small. With a longer backlog every part had to be made again from the log. The publisher asks for
eight windows at a time, and each pass also read the entries of some 32 windows that had been open together. Balancing then moved logs just
after a result, as if that were cheap, and so threw away the parts that there were.

## Fix

Small parts are kept for as long as they fill less than half of the group's cache. A pass over the log also makes the next parts, up to 32,
if they are small. No log is offered for balancing or a drain while more than 32 windows are overdue. The simulation has its earlier price
of folds again.

The first two changes, alone or together, left seed 847 failing, and so did the first with the third. With all three, the 99 seeds below
8,000 that have the shortest windows and the dearest reads pass.

## Cost

A drain or a rebalancing waits while results are more than 32 windows behind. A node that shuts down still hands its logs over.

## Test

`SimulationTest`, whose seeds include 847.

## Review

Seed 847 failed again as soon as other changes gave it another story. Three logs were moved at the moment when the backlog fell to 32 windows, which
threw their parts away and stalled the results anew. So no log is now offered for five seconds after that moment either.
