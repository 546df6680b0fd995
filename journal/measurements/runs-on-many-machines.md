# The runs of 0.2 on many machines

Status: a measurement. 100 M events a second; a machine among 40 carried 62% of one among five.

This is the whole record of those runs, as it was written then. [Scaling](../../docs/benchmarks/scaling.md) has today's design and figures.

Magpie has taken 100 million events a second on 80 machines, and has run as 1,000 nodes. In every run on this page,
overloaded ones too, the acknowledged events were replayed and each result was held against an exact count.
[No check](../../docs/design/torture.md#what-is-checked) failed; one window [was left out](#the-highest-rate). Speed is another matter:

| Aim | Seen | |
|---|---|---|
| 30 M events/s from 60,000 sources; results within 1.5 s, and 4 s through a power loss | 0.9 to 1.1 s once warm; 1.8, 2.5 and 3.3 s | met on 50 machines, but for 1.9 s as one returned |
| 100 M events/s | held for 40 s, with results within 1.4 s | met, on 80 machines |
| The rate of a machine among 40 is 80% of that among 5 | 62% at most: 1.86 M/s against 3.0 or more | **missed** |
| 1,000 nodes give results within 1.5 s | 0.8 to 0.9 s once warm, and 1.3 s from cold | met, in one run |
| … and keep every promise while a tenth are cut off | they did; one result took 5.7 s, and none was partial | met |
| Doubling and halving; 80 ms to the sources; 300 readers | nothing lost or partial, all within 1.1 s | met |

"Once warm" means after 40 s of load. The machines were VMs with 4 cores and 16 GB. Their network ran through tunnels that used their own cores, so CPU
is given twice: for Magpie's *processes*, and for the whole *machines*. A VM could use about 3.3 of its cores.
The same work cost one VM 0.6 cores and another 1.8, and they grew slower when many were busy.
The runs named *again* are the latest. They had new VMs, which were faster, and kept their data on the larger disk, so not all of their gain is Magpie's.
A time is from a window's end until the first reader has its result, with the grace of 0.5 s in it.

## Sizing

    cores for Magpie = 0.5 × thousands of sources + 0.2 × million events a second + 0.2 × machines

| Sources | M events/s | Machines | By the rule | Processes | Whole machines |
|--:|--:|--:|--:|--:|--:|
| 6,000 | 3 | 5 | 4.6 | 4.0 | 8.6 |
| 60,000 | 30 | 50 | 46 | 37 | 110 |
| 60,000 | 40 | 40 | 46 | 38 | 100 |
| 60,000 | 74 | 40, again | 53 | 44 | 102 |
| 60,000 | 100 | 80 | 66 | 81 | 189 |

![Cores against the rate, with 750 to 1,500 sources for each machine](../../docs/benchmarks/scaling/sizing.svg)

Sources cost more than events, since each sends ten batches a second however small they are. The last
row shows how rough the rule is: with 120 VMs busy, each was slower.

- **Machines:** one of four cores for each core that the rule gives, which is 5 for the first row and 63 for the last. That leaves room for the network, a cold
  start, a takeover and a slow machine.
- **Groups:** three to five for each machine that you expect to have, with as many for `spread` and 16 times as many
  `shards`. Then no batch is split, and bounds are as tight as by default. These [cannot be changed later](../../docs/reference/configuration.md#cluster).
- **Voters:** three or five. Beyond a hundred nodes, run them as nodes of their own.
- **Zones:** name them. With many logs, any two machines that fail together hold two copies of one.
- For memory and disks, see [operations](../../docs/guide/deploying.md#sizing).

## Thirty million events a second

60,000 connections, 10 million merchants and one with 20%, on 50 machines with 150 groups. Three machines,
one a voter, lost power at a window's close and were started again 18 s later.

![Thirty million events a second](../../docs/benchmarks/scaling/thirty.svg)

| Windows | Result after | Receipts, p99 |
|---|---|--:|
| The first four, from a cold start | 1.7 to 2.5 s | 190 to 510 ms |
| Twelve healthy ones | 0.9 to 1.1 s | 60 to 170 ms |
| Three with a power loss | 1.8, 2.5 and 3.3 s | the slowest receipt took 5.2 s |
| One in which a machine took its logs back | 1.9 s | 320 ms |

Of 5.8 billion events none was redated, and no result was partial.

## The highest rate

The rate rose in steps of 30 s, with 1,500 sources and five groups for each machine. The same 40 machines ran first as eight
clusters of five, all at once, and then as one. A step *held* if, in its last two windows, results were complete
within 1.5 s and receipts within 500 ms at p99. `scripts/scaling/steps` judges that.

![Results against the rate of each machine](../../docs/benchmarks/scaling/rate-again.svg)

| Machines | Steps, M/s for each machine | Held, M/s | For each machine |
|--:|---|--:|--:|
| 5, eight clusters | 0.6, then 1.0 to 3.0 by 15% | 15, all eight | 3.0, and the limit was not reached |
| 40 | 0.75, 1.35, 1.86, then 2.31 to 3.45 by 15% | 74 | 1.86; 2.31 failed |

That is 62%, and less by as much as the fives had left. Finer steps could not have made it more than 77%. The 40 had the steeper start,
and at 1.86 the first result took 1.7 s; by the earlier rule below they held 1.35, or 45%.
One of the fives missed the step of 2.64, by 41 ms. Their very last window closed after the load; the two before it were within 1.2 s.

- **The network costs more among many.** Near 1.9 M/s a node needed 1.1 cores in either cluster. The rest of its machine, which is mostly
  the tunnels, needed 1.1 among 5 and 1.45 among 40. So the 40 were as busy at 1.86 as the fives at 3.0.
- **Any of 40 can make a window late.** At 2.31 the busiest machines were full, while the average one used 2.8 cores.
- **Beyond its limit the cluster is late, but keeps saving:** up to 140 M/s, with results after 1.5 to 8 s. One of
  twelve was partial. Up to 2.6% of a window's events were redated, and the clients dropped 437,000 of 18 billion.

### The earlier runs

These came before the [rules for overload](../decisions/ingest/overload.md), with three groups for each machine, and 750 sources for each among 80. A step
held if all its receipts stayed within 500 ms at p99, and its results within 1.5 s but for the last, which closes under the next step.

![Results against the rate of each machine, earlier](../../docs/benchmarks/scaling/rate.svg)

| Machines | Held, M/s | Next step | For each machine |
|--:|--:|--:|--:|
| 5, four clusters | 8, 12, 14, 14 | 10, 14, not tried | 2.6 at the median |
| 40 | 40 | 64 | 1.0 |
| 80 | 100 | not tried | 1.25 |

The 80 had not reached their limit; no run found it. That run's verdict is `UNKNOWN`: one sender was given a start ten seconds late, so
nobody replayed the whole of a last window of 37 events. `magpie verify` then found its result right. The 10.9 billion events before it all balanced.

A machine among 40 carried 38% of what it did among 5, and the steps leave room for 62% at most. Part of that is the
machines: the 40 were slower ones, and four clusters of five made from them, with even shares, held under 5, 5, 10 and 10 M/s.
The rest was Magpie's:

- **A window waits for the slowest machine.** With even shares the 40 did not even hold 24 M/s. So logs now
  [move away from busy machines](../decisions/failover/slow-machines.md), but that took half a minute, and a step of 60% outran it.
- **Overload spread.** At 64 M/s two machines filled up. Their logs were taken over, each takeover cost
  another machine a replay, and those filled up in turn. At later steps the cluster still saved 108 M/s, but a few
  groups were half a minute behind and four results were partial.

## Ten, a hundred and a thousand nodes

Each node had one role, and each cluster carried the reference load: 3 M events/s from 6,000 sources.
Of the thousand, 70 were storage, 5 voters, 370 shard, 370 ingest and 185 api.

![Load against the size of the cluster](../../docs/benchmarks/scaling/nodes.svg)

| Nodes | 10 | 100 | 1,000, again | 1,000, earlier | … in zones |
|---|--:|--:|--:|--:|--:|
| Machines; shards in groups | 10; 256 in 16 | 20; 512 in 32 | 70; 4,096 in 256 | the same | the same |
| From starting the JVMs until ready, s | 4 | 8 | 34 | 32 | 44 |
| Results from 60 s to 100 s, s | 0.6 to 0.7 | 0.7 | 0.8 to 0.9 | 1.2 to 1.7 | 1.7 to 2.0 |
| Cores: processes; machines | 5; 10 | 17; 32 | 58; 88 | 100; 151 | 125; 185 |
| Requests to ZooKeeper a second | 240 | 1,080 | 5,500 | 5,500 | 5,300 |
| Cores of the five voters | | 0.7 | 1.2 | 1.2 | 1.3 |
| Most connections; packets a second of a shard node | 23; 2,980 | 79; 1,450 | 178; 1,390 | 251; 1,220 | 293; 1,120 |
| … a storage node (among 10, also a voter) | 40; 1,780 | 48; 2,020 | 53; 900 | 59; 1,960 | 73; 2,390 |
| … an ingest node | 13; 1,930 | 38; 700 | 47; 330 | 49; 440 | 83; 520 |
| … an api node | 14; 250 | 33; 250 | 40; 240 | 39; 220 | 46; 230 |
| … a voter | | 158; 2,390 | 1,292; 4,920 | 1,294; 5,020 | 1,312; 3,750 |

These are the kernel's counts: connections to other nodes, and packets with data in both directions. Packets do not
grow with the cluster, but for the voters'. Connections do, slowly: the median shard node of the thousand had 29, but one
stays open for a minute after its last use, and late parts are asked for directly. A voter has one from every node.

In the earlier runs the machines were nearly full, and the fold had to wait for a processor. Most of that CPU went into
[waking threads](../decisions/failover/wake-ups.md), which a large cluster now does less. On one machine that saved 39%. Here the saving is
54%, but the api nodes, which the change hardly touches, also needed a third less. Receipts took 79 ms at p99.

Then seven of the 70 machines were cut off at a window's close, with 100 nodes and a voter among them.

![A tenth of the machines are cut off](../../docs/benchmarks/scaling/nodes-1000.svg)

| Cut off | Partial results | Then |
|---|---|---|
| Again: one zone of ten, with the metadata leader, for 40 s | none | The result that was closing took 5.7 s, and the next seven at most 1.3 s. The slowest receipt took 17 s, and 15,000 events were redated. |
| Earlier: any seven, for about 80 s | all eight, after 8 s | Two groups had two of their three copies there, and were listed as missing until those returned. |
| Earlier: one zone, with the leader, for 42 s | one, after 8.8 s | All were complete, after 13.5, 4.0, 3.0 and 2.1 s. |

There was no herd on ZooKeeper. In the latest run it had 6,600 requests a second at most, as the nodes returned.

### Small nodes

Among 100 and 1,000, the nodes without storage ran with the JVM's options that [`small = true`](../../docs/guide/deploying.md#memory) gives.
At most, a shard node had 226 MB resident, an ingest node 145 MB and an api node 137 MB.

### What keeps it bounded

Up to 32 members, every node talks to every other. Beyond that ([why](../decisions/failover/crowds.md)):

| What | How |
|---|---|
| Folds | Each node asks at most 16 others. The root folds early parts while it waits. |
| News of results; confirming which result is the latest; a status | They pass through trees with 16 branches. |
| Heartbeats, and the time | Pauses grow with the cluster, to 16 times at 512 members. Owners keep the quick heartbeat. |
| Members that come and go | A node reads one list for any number of them, at most about once a second. |
| Storage | A node probes the storage nodes that it uses, and hangs up on the others. |
| Appends, forwarded batches and probes | Beyond 128 members, batches are passed on once in each beat of 50 ms, and storage is probed a quarter as often. |
| Dedicated ingest nodes | Sources are sent to those that serve their group, so each talks to few owners. |

`/v1/status` gives each node's `traffic`. `CrowdScenariosTest` simulates 64 and 256 nodes. It fails if the busiest of the 256
handles a quarter more requests than the busiest of the 64, or if any node but a voter talks to more than 96 others.

## Growing, distance and readers

The reference load on five machines, after 30 s at less.

![Growing, distance and readers](../../docs/benchmarks/scaling/others.svg)

| | Results after | Receipts, p99 | Cores: processes; machines |
|---|--:|--:|--:|
| Five more machines join, and are drained and killed a minute later | 0.6 to 1.0 s | 58 ms | 4.8; 10 afterwards |
| 80 ms of round trip to the sources and readers | 0.7 to 0.9 s | 119 ms | 4.6; 9.5 |
| 315 readers on the stream, the last of them | 0.6 to 1.0 s | 34 ms | 4.0; 8.6 |

The drain took 12 s. Growing and shrinking moved a group 16 times in all, and the slowest receipt took 2.5 s. In an earlier
run one node stalled for three seconds as it took over drained logs, and a receipt took 5.1 s; we do not know why.

## What would break first

On paper, at 1,000 machines and a billion events a second, from perhaps a million sources. The rule asks for 900 cores, which they have.

1. **The number of groups.** With 4,096 shards, a thousand owners leave four columns to a group at best, and three groups each leave one.
   Count bounds would be 4 to 16 times as wide. The limit on shards has to rise first.
2. **The slowest machine.** Every window waits for one of a thousand, and some machine is always slow or starting.
   A standby can make a late part, but it replays the whole window to do so.
3. **Two failures at once.** With 3,000 logs on machines picked at random, two failed machines share a log once in sixty times,
   and its shards wait. Zones help only if failures keep to them. Copies should be kept to fixed sets of machines.
4. **The ledger counter.** It is one entry, changed by compare-and-set. It would be 60 KB and change 30 or 40 times a second, and
   256 owners that start together already take seconds to get through. It needs splitting.
5. **The voters.** Each owner that uses another node's voter sends ten heartbeats a second, and each storage node reads a thirtieth of all manifests: 110,000
   requests a second, twenty times what was measured. Manifests need an index by node, and sessions need observers.

## Doing it again

Run `scripts/scaling/machine` on every machine, then gather their folders:

```sh
scripts/scaling/machine --me $(hostname) --servers $SERVERS --senders $SENDERS --groups 150 \
  --classpath 'lib/*' --data /data --out thirty/$(hostname) --connect $((START - 25)) -- --start $START \
  --rate 30M --sources 60000 --merchants 10000000 --duration 210s --steps 50,100,100,100,100,100,100 --seed 525
scripts/scaling/figures thirty $(git rev-parse --short HEAD) > docs/benchmarks/scaling/thirty.json
scripts/plots
```

The latest runs had these options, and for `record` those in their files:

| Run | Options of `machine` | Senders |
|---|---|--:|
| `nodes-1000-again` | `--nodes 1000 --groups 256 --zones 10` | 6 |
| `rate-40-again`, `rate-5-again-*` | `--groups 200`, and `--groups 25` | one for each server |

Nodes of all roles had a heap of 3 GB. Windows were replayed after the load, so that checking took nothing from
it; the disks therefore limited a run to a few minutes. Each file in [`scaling/`](../../docs/benchmarks/scaling) has a run's options, its
verdicts and every window. "Receipts, p99" is the median of each sender's p99 in each second.

| Runs | Commit |
|---|---|
| `nodes-10`, `nodes-100`, `far`, `readers`, `elastic-first` | `72483e0` |
| `dense`: a thousand nodes on 40 machines, overloaded | `d34e260` |
| `rate-40-even` | `aea9587` |
| `nodes-1000`, `rate-5-slow-*` | `9bb8658` |
| `rate-40`, `rate-5-*` | `ed7dd78` with the change of `e9d33b8` |
| `thirty` | `af6d595` |
| `rate-80`, `nodes-1000-zones`, `elastic` | `fda9106` |
| `nodes-1000-again`, `rate-40-again`, `rate-5-again-*` | `78a2c3e` |
