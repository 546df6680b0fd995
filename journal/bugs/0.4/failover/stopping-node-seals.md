# A node that was stopping sealed windows that its senders could no longer reach

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All four real nodes were told to stop at once. After the restart, 47% of one window had been redated (P36), all of it in the groups of the two processes that were the last to exit.

## Cause

We infer this from the owners and the times. A node closes its port first, and then waits for up to two seconds for the requests that are under way. With nobody to take its logs, it still ran its groups meanwhile, and they sealed at the grace.

## Fix

A node stops sealing before it closes its port. The next owners seal those windows, after their wait for the senders.

## Cost

Where a hand-over has failed, a window that ends in those two seconds waits for the next owner.

## Test

`HeldUpSendersScenariosTest.nodesThatAllStopAtOnceLeaveTheirWindowsOpen`. It tells the groups itself, since the simulation does not run `Node`. On four real nodes, two stops of all then redated nothing of the Java clients.

## Review

Someone else only read it. The stop cannot hang on it, since it sets a flag, and after a hand-over the node has no group left to hold back. No test covers the call in `Node.close`.
