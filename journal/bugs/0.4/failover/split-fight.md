# Bad links made standbys take logs from healthy owners

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With the peer port cut between three nodes and two, logs changed hands about 15 times a second. With three single links cut among five
nodes, a standby took logs that it could not fence and kept them for 16 s, and a result was partial.

## Cause

A standby trusted its own view if it heard anybody at all, so both sides of a split did. It asked three fixed witnesses, which among five
nodes left out the one that heard both ends. Nothing checked that it could reach the log's storage nodes, and a takeover that kept failing
counted as a stall only after 12 s.

## Fix

An owner is now judged against the cluster and not against the standby alone. Its silence counts only up to the moment at which most of a
panel last answered. The panel is an odd number of nodes, at most five, which every standby works out alike, so at most one side of a split
can claim. Its members also pass heartbeats on.

A standby that does not reach a quorum of the open segment's members (`LogStore.canFence`) goes last in line. If a new owner finds that out
only after its claim, that is a stall at once.

We did not use a majority of each standby's own witnesses, since in a large cluster both sides can have one.

## Cost

If most of the panel fails at once, takeovers wait until their sessions expire, about six seconds. If no standby can fence, as when two of a
segment's members were given up, the claim comes 12 s later. While an owner is silent, each standby sends up to five more heartbeats and
relays in each round.

## Test

In `FailoverScenariosTest`: `aSplitOfThePeerNetworkMovesOnlyTheLogsOfOneSideAndThoseOnce`,
`anOwnerThatOneOfFiveNodesCanStillReachForItsStandbyKeepsItsLogs`, `aStandbyThatCannotFenceLeavesTheLogToTheNext` and
`aNewOwnerThatCannotFenceSoonLosesItsLog`.

## Review

A second reader found that [one machine could hold most of the panel](../results/panel-on-one-machine.md), and fixed that.
