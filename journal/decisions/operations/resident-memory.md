# A node's resident memory, and what an idle node does

Status: in force. G1 grew the heap for its garbage. The limit stays at 2 GB, and the heap follows what is alive.

Nodes took up to 2.6 GiB through faults, although a collection leaves only 100 to 300 MB alive at the reference load. The runs are those of
[cold-starts](../failover/cold-starts.md): three local nodes with TLS and about one core each, and one run for each figure. Sizes are in MiB.

## Where it was

The JVM's native memory tracking showed this for a node that held 1,322 after a minute of load:

| Heap | The collector's tables | Direct buffers | Classes | Compiled code | Threads | The rest |
|--:|--:|--:|--:|--:|--:|--:|
| 1,228 | 97 | 48 | 64 | 34 | 11 | 36 |

These are committed sizes, not all of which had been touched. So it was the heap. G1 grows the heap when its pauses take over 1 to 8% of the time, and on full
cores a few pauses always do. It then lets new objects fill 60% of the larger heap, and never needs to shrink it.

## Options

| Collector and heap | Peak in the first minute | Collector's CPU under load, s | Worst pause, ms |
|---|--:|--:|--:|
| G1, 256 MB to 2 GB (before) | 950, 1,322, 1,802 | 1.0, 1.2, 1.6 | 123, 175, 263 |
| Parallel, with 128 for new objects | 555 | 1.0 | 255 |
| Serial, likewise | 497 | 0.7 | 450 |
| G1, `GCTimeRatio=3`, `MaxHeapFreeRatio=50` (at two thirds of the rate) | 672, 918, 939 | 0.8 to 1.1 | 68 to 187 |
| G1, `GCTimeRatio=2`, and at most 160 for new objects | 630, 641, 735 | 1.0 to 1.4 | 85 to 101 |

Parallel and Serial are smallest, but they collect the whole heap in one pause, which grows with what is alive. A pause of 400 ms costs a takeover, so G1 stays.
An earlier move to the old generation (`MaxTenuringThreshold`) and regions of 4 MB made no difference that we could see.

The hard case is the senders' backlog after all nodes were killed for 5 s. With nodes that were told of four processors:

| | Peak | Heap | Direct buffers |
|---|--:|--:|--:|
| The last row above | 1,440 | 1,010 | 144 |
| … with two malloc arenas | 1,304 | 922 | 137 |
| … or with `GCTimeRatio=1`, and two of Netty's arenas | 1,133 | 760 | 99 |
| **`GCTimeRatio=1`, `MinHeapFreeRatio=20`, `MaxHeapFreeRatio=40`** | 1,150 | 708 | 120 |
| … with Netty's pooled allocator alone, in two arenas | 1,112 | 722 | 89 |
| … with two arenas, and 256 for new objects | 1,144 | 756 | 115 |

The first row grew by a ratchet. After marking, G1 makes 40% of the heap free, and counts garbage that it has not yet moved as used. The next marking
then starts later, and finds more. With 20% the steps are small. The collector took the same CPU in both runs: 4.3 s of 60.

Fewer arenas, of either kind, save 30 to 40 MB. We left them alone, since threads would then wait for each other's locks, and a wake-up is dear on a VM.
Threads and compiled code are too small to matter. TLS buffers lie outside the JVM's accounts; all that is unaccounted for was 30 MB when healthy, and about 100 after the backlog.

## Why the limit stays at 2 GB

A heap of at most 850 MB would guarantee the target. But [admission](../ingest/heap-shares.md) charges upper bounds against the limit, and 1,024 regions on five nodes
need a limit of 1,024 MB. So the limit stays, and the heap follows what is really alive. A hostile sender can therefore still make a node take 2 GB and more.

Once nodes also [bounded the batches that they work on](../ingest/fair-shares.md), the same backlog peaked at 881 to 973 (six nodes in two runs, told of two processors). On five 4-core VMs
with TLS, a node peaked at 662 MB when healthy and at 1,038 MB through twelve faults, in one run.

## An idle node

Three idle nodes with TLS, a minute after their start, each took 0.07 to 0.10 of a core and woke 950 to 1,400 times a second. The compilers took 0.03 more.
No thread spins. Nearly all of it is heartbeats, each of which wakes several threads at both ends. One node, which did not lead the voters:

| | CPU, ms a second | Wake-ups a second |
|---|--:|--:|
| Heartbeats between nodes, the clock's polls and the voters' probes of their links | 36 | 390 |
| Probes of storage nodes, and the store's housekeeping | 24 | 265 |
| ZooKeeper: its client's heartbeat every 100 ms, and its voters' pings every 50 (the leader pays three times this) | 13 | 185 |
| The groups' timers | 3 | 43 |

These periods set how soon a failure is noticed, so they stay. Two things that served no such purpose went. The JVM no longer samples its performance counters 20 times a second,
and a node reads its own entry in ZooKeeper once a second, not four times. That is a fifth of its requests, and a few percent of an idle node.

We also let a voter skip its heartbeats to the server in its own process. That changed nothing we could see, because after a start all three nodes used the leader's server,
which answers first. It was taken out again. To save much more, the 100 ms heartbeats to ZooKeeper and to the storage nodes would have to be replaced by the one between nodes.
