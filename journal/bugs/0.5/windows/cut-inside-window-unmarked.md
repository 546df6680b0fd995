# A node that lost its network within one window left it short and unmarked

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

One machine dropped all packets from 1.5 to 9 s into a window. A sender without watermarks knew only that node. In 6 of 6 cuts the window lacked 30%, and was not `cut_short`.

## Cause

The roll is called at the window's end. By then the node was back, and affirmed that it had been open, since it counted only starts and pauses.

## Fix

A node affirms only the time since its polls of the voters last found no majority for over a second. Every node polls them for the time anyway.
Calling the roll all the time would cost messages with the square of the cluster. Doubt at each takeover would miss a node that owns no log.

## Cost

While the voters have no majority, all senders are in doubt. A cut between only the senders and a node is still not seen.

## Test

`CutShortScenariosTest.aSenderThatBacksOffFromANodeWhichWasCutOffWithinOneWindowMarksIt` failed for each of the three nodes without the fix.
The tester's script then no longer showed the bug on real nodes, in one run.
