# `magpie load` sent most events to another cluster, and counted them as saved

Status: fixed.

## How it showed

Found by a tester of the clients. A cluster was reached through a tunnel, and another ran on the caller's machine, at the very URLs that the first one's members have for themselves. Of 1,000 events the named cluster got 150, and `load` exited with 0 (P88, P2).

## Cause

`load` asks for the members' URLs and hands them to its clients as if the user had given them. Each client then stayed with whichever cluster greeted it first.

## Fix

A client can be told its cluster's id, with the builder's method `cluster`. `load`, `bench` and `torture` tell their fleets the id of the cluster that described itself to them.

## Cost

The client has one more setting. A copy of the cluster has the same id, and is not told apart by it. The readers of `bench` and `torture` still take the first cluster that answers at the members' URLs.

## Test

`SenderTest.aClientThatIsToldItsClusterSendsNothingToAnotherThatGreetsFirst` failed while the id was ignored. `LoadIT.loadSendsNothingToAnotherClusterAtAMembersUrl` fails if `load` does not pass the id on. In the tester's case the named cluster now gets all 1,000 events.

## Review

A tester who did not write the fix reran the first case with two real clusters. The named one got all 1,000 events, and the other none. The code was read, and nothing was found. `bench` and `torture` were not run.
