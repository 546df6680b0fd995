# New ports for all voters cannot be rolled out

Status: open.

## How it showed

Found by a tester of the operator's tasks. `port` was changed in the list of hosts, so `setup` wrote every voter's new ports into every file. The first voter that was restarted waited for the other two, although both were up (P69, P59).
Restarting a second stopped the cluster until the third was restarted too. Nothing was lost.

## Cause

Until a seat has moved, a node's configuration outranks the addresses on its disk. So the restarted voter looks for the others only at their future ports, and they look for it only at its old ones.

## Fix

None, and none was tried. The voter could go on asking at the addresses on its disk. But a voter at a new address that lists only new addresses is [what a copy of the cluster looks like](../docs/design/metadata.md#a-copy-of-the-cluster), so the others would refuse it, and must.
A fix needs a sign that tells the two apart. That all hosts are unchanged is not enough, since a drill may run on the real machines. The running voters could read their own new files, which a drill does not touch.

Without such a sign, going on would hand a real seat to a drill.

Until then, restart all voters together, or list in each file only the ports that have changed so far.

## Cost

None.

## Test

`FormerVotersTest.aVoterRejoinsThoughItListsTheOthersAtTheirFutureAddresses` is expected to fail.
