# A node that was founding another cluster could move this cluster's time

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and then shown in a test. A voter had gone, and a new cluster was being founded at its address, on machines whose clocks were an hour fast.
The first cluster's time moved an hour ahead at once. The other way round, a new cluster began with the wrong time of one that still asked its address.

## Cause

[Requests between nodes name their cluster](../ingest/other-cluster-at-address.md), but a node with an empty data folder has no id yet, so it answers everybody and everybody answers it.
A founder begins its time before it has an id, and a timeline that began later spreads to every node that hears of it.

## Fix

Until a node has a cluster, it shows others only its clock and never its timeline, and it takes no time from a node that asks it. A voter with an empty data folder asks for the time
only once it has joined or has to found the cluster, as other nodes already did. So it cannot bring a stranger's time into its own cluster.

The stranger's clock still counts as that of the voter whose address it has, until it has its own id. One wrong clock moves nothing.

## Cost

Each voter that takes part in a founding begins the time for itself, from the same clocks, and they agree on one timeline once they have joined.
A cluster that is founded with a voter absent may start up to three seconds later.

## Test

`StrangersTimeTest`. The condition in `Node` that keeps an empty voter from asking has no test of its own.

## Review

Someone else read it, and found no way for a node without a cluster to give a timeline, or to take one from a node that asks it.
