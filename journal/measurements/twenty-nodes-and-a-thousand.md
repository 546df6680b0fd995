# Twenty nodes on one host, and a thousand machines on paper

Status: a measurement of an older build, and an estimate.

## Twenty nodes on one host

Each node had one core of a 32-core AMD EPYC, and 300,000 events a second from 600 sources, sent by `magpie bench --url`. Each row is one run, with 25 s of warm-up and 20 s measured.
The build was older than that of [the figures on performance](version-0-2-on-real-machines.md), so compare the rows only with each other.

| Cluster | CPU-seconds for a million events | Results after |
|---|--:|--:|
| Five nodes, on an otherwise idle host | 0.93 | 0.34 to 0.39 s |
| Four such clusters at once | 1.09 | 0.43 to 0.58 s |
| One cluster of twenty, with 64 groups | 1.11 | 0.51 to 0.56 s |

Most of the difference between five and twenty is thus the full host's, and about 1% is the cluster's.
Room to grow has a price: at the reference load, five nodes use 19% more CPU with 64 groups than with 16, and their results come 0.07 s later.

## What would break first

On paper, at 1,000 machines and a billion events a second:

1. **The number of shards.** There are 4,096 at most, so 1,024 groups have four each, and count bounds are four times as wide. With one group a machine, a dead machine's work also falls on a single heir.
2. **The slowest machine.** Every window waits for each owner's own groups, and one of a thousand is always slow or starting. A standby can make a late part, but it replays the whole window to do so.
3. **The voters.** Each storage node watches all logs' manifests, and each owner sends the voters quick heartbeats. Manifests need an index by node, and sessions need observers.
4. **The roll call.** When senders are late, each owner asks all nodes why, through a tree. That grows with the square of the cluster.
5. **The ledger counter.** It is one entry, changed by compare-and-set, and 256 owners that start together take seconds to get through. Its requests would have to be batched by one node.
