# Five voters by default, and adding voters

Status: partly overturned. Five on five machines. Seats are added while all are stopped, which overturns their fixed number. Later: [Five machines get four](three-copies-and-four-voters.md).

## The problem

Three voters have no machine to spare. After any restart, pause or clock step a voter is unproven, and then all three are needed. So one lost machine and one ordinary fault stop the metadata, and [a resumed machine](../../bugs/terms/reverted-machine-stays-proven.md) can make a quorum with one that lags.
Clusters of 0.3.0 mostly have three, and could not change that.

## How many

| | 2 of 3 | 3 of 4 | 3 of 5 |
|---|---|---|---|
| Goes on after a restart beside a lost voter, with the guard as it is | no | no | yes |
| Pairs of failures among five machines that stop it | 3 of 10 | 6 of 10 | none |
| Outlives any one of three zones | yes | no | yes |

So five machines or more get five voters. `setup` takes them from each zone in turn. It writes its choice down, because a longer list of hosts would otherwise change the voters of a running cluster.

## Adding voters

| Option | Verdict |
|---|---|
| ZooKeeper's own reconfiguration | The guard's arguments assume one size of quorum, and would need a proof for two at once. Not built. |
| A longer list in the configuration is the request | A slip in one file would take a voter out, and a rolling restart would stop the cluster. Not built. |
| Number the seats anew, by the configuration | The roster, the attendance and the chain of epochs name seats by number. So new seats come last. |
| Count the new seats as a handover | Voters believe a handover only if a database holds it, and none can be written while all are stopped. |
| A command on each stopped voter | Chosen. It changes two files, and can be repeated. |

No rule had to be added for the step from three to five. Voters with different numbers of seats already ignore each other, and only one empty database counts towards a quorum plus one. So the first leader of five needs all three old voters, and then none is left for the old quorum.
From one to three, both new voters are needed and both are empty, so they count until the old voter has served with them. One to five is refused: four empty voters could found a cluster of their own.

One case needed a change of behaviour. A single voter used to serve whatever its configuration listed. With a disk from before the change it would then serve beside the other two. It now waits if its configuration lists others.
If its configuration goes back too, it cannot know, as no single voter can.

Taking seats away was not built.

## Tests

`LostVoterTest`, `SeatGrowthTest`, `AddVotersIT` and `InventoryTest`. The torture's four faults `lost-and-*` demand of five machines that they resume without the lost one, and `TortureIT` runs them.
Its clock step moves the node's clock but not the one that the guard reads, so `GuardTest.amongFiveNeitherAPauseNorAClockStepBesideACrashStopsAnElection` covers that.
