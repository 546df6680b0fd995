# A sender that had fallen seconds behind held every window for as long as logs moved

Status: fixed. It made results three seconds late. Found by seed 794 of the simulation, once logs returned to a node gradually.

## How it showed

Ten seconds after the last fault, one group still closed each window exactly three seconds after its grace.

## Cause

A punctual sender had fallen over three seconds behind after a leap of the cluster's time, and stayed there. Only a timely seal ends a sender's punctuality, and it kept every seal from being timely.
The wait would have run out after a few windows, since the backlog did not shrink. But each move of any log counts as trouble, and began it anew.

## The fix

If a window that met no trouble, and follows no outage, is held for the full three seconds, the senders that are still behind cease to be punctual (`ClosingRule.hasWaitedInVain`).
The cost is that such a sender's later events are redated, though one that was gaining could have caught up in a few more windows.

Seed 794 passes with it, and `ClosingRuleTest.aWindowHasWaitedInVainOnlyAtItsLimitAndIfNeitherTroubleNorAnOutageExplainsIt` has the conditions.
A planned move still counts as trouble for all groups, since a view does not show why a log has moved.
