# status said "ready" while the cluster refused every event

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With the storage full, every batch got 503, but the first line of `status` was "ready".

## Cause

`ready` came from the troubles of the logs, and a full log reported none.

## Fix

An owner reports whether its log has room, and a group without room makes the cluster not ready. `/-/ready` still gives 200: the node serves results, and a load balancer that dropped all nodes would take those away too. A disputed time and a backlog of windows do not refuse events, so they remain lines under "waiting for".

At first this made `cluster start` wait two minutes on a full cluster and then fail, and `cluster stop` waited for its lock meanwhile. It now waits only until the cluster is `serving`, and says if the storage is full.

## Cost

A log's state, which nodes exchange, has one more field. The status has the new field `serving`.

## Test

`LimitsIT.aFullDiskRefusesEventsAndLosesNone`, which also runs `cluster start` on the full cluster, and `SpentReserveIT`.

## Review

A reviewer mended `cluster start`, and agreed that `/-/ready` should stay 200. It speaks of one node, which can still serve results, and events would be refused through any other node too.
