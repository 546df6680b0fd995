# One rough machine slowed every takeover around it

Status: fixed in 0.7. An owner is judged by its own delays, and by those that are common.

On forty busy machines, claims came after 0.5 to 1.2 s of silence. On five, a node that had restarted or woken made its watchers bear 0.85 to 1.6 s of every other owner, for twelve seconds.

## Cause

A standby bore four times the slowest recent reply of any node but the owner.

## Fix

Among many nodes the owner states what delay to expect of it. Among few, an unready node's replies no longer count for a ready owner. [The decision](../../../decisions/failover/owners-state-their-delays.md) has the figures.

## Cost

The reply to a heartbeat has one more field, which 0.6.0 ignores. An owner that stands by for nothing now sends three heartbeats in each round. An owner among many that is rough itself may be borne for 1.6 s.

## Tests

`NoticeScenariosTest`. `FailoverRulesTest` shows that each of its scenarios fails without its rule.
