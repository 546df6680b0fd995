# status said "ready" while the cluster refused every event

Status: fixed.

## How it showed

With the storage full, every batch got 503, but the first line of `status` was "ready".

## Cause

`ready` came from the troubles of the logs, and a full log reported none.

## Fix

An owner reports whether its log has room, and a group without room makes the cluster not ready. `/-/ready` still gives 200: the node serves results, and a load balancer that dropped all nodes would take those away too. A disputed time and a backlog of windows do not refuse events, so they remain lines under "waiting for".

## Cost

A log's state, which nodes exchange, has one more field. `cluster start` fails on a cluster that stays full, and says why.

## Test

`LimitsIT.aFullDiskRefusesEventsAndLosesNone`.
