# With an external ZooKeeper, nothing expired while the first members were down

Status: fixed. The fix and its tests have since gone, with [the external ZooKeeper](../../../decisions/storage/external-stores.md).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading [the fix for fast clocks](fast-clock-expires-early.md), which caused it, and then shown on real nodes. Two of three nodes were killed. The third served every log, but its data never expired (P57).

## Cause

Data ages only while its owner hears a quorum of those that keep the time. Embedded voters must have a quorum for anything to be trimmed.
But with an external ZooKeeper the first few members keep the time, whether they are up or not, and the cluster works well without them.

## Fix

While such a cluster's node hears no quorum of them, it measures its pace against up to five members that have a session. These have no say in the time itself.

## Cost

In that state a node sends up to five more small requests for each poll.

## Test

`ExternalServicesIT.dataExpiresWhileMostNodesAreDown`.

## Review

Someone else only read this fix. It cannot move the time, but the last node that was up could [expire data early](last-node-expires-early.md) if its clock source was fast.
