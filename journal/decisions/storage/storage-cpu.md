# What storage costs, and how far that is from the hardware

Status: in force. Sending a beat's entries together and a protocol of our own nearly halved it. It is still twice the roofline of a journal with ledgers.

## The problem

At the reference load, replication, the journal and the ledgers took 0.37 of the servers' 2.0 cores with three copies, and more with four. A prototype that syncs once a beat and writes each byte once takes 0.06.
[An earlier attempt](append-path.md) found no hot method, only wake-ups.

## The roofline

Sixteen groups append 75 KB each on every beat of 50 ms, which is 8 bytes an event. Four copies make 96 MB/s. The prices were measured on a machine of the same kind.

| Work | Price | With a journal and ledgers, cores | With one direct write, cores |
|---|---|--:|--:|
| Write and sync | 0.59 ms a MB through the page cache; 0.11 direct, into a reused file | 0.11 | 0.01 |
| Three of four copies through sockets | about 0.35 ms a MB (estimate) | 0.025 | 0.025 |
| Copies and checksums in the process | 6.2 and 48 GB/s | 0.04 | 0.005 |
| About ten wake-ups a beat on each of five nodes | 23 µs | 0.02 | 0.02 |
| **All** | | **0.20** | **0.06** |

## What each change gained

`StorageBench` runs five storage nodes in one process with that load, and no other work. Its groups take 1.5 ms on average to make an entry. It had four cores of a busy machine.
Each row adds one change to the row above, and lists every run without a profiler.

| Change | Cores | Wake-ups a second | An append takes, ms |
|---|--:|--:|--:|
| BookKeeper's client and server | 0.66, 0.68, 0.72 † | 7,500 | 6 to 7 |
| [Our own protocol](storage-protocol.md) | 0.52, 0.53, 0.54, 0.55 | 7,500 | 5 |
| The journal sleeps once for a group of records | 0.49, 0.54 † | 6,700 | 4 to 5 |
| One buffer for all members, and larger reads from the socket | 0.51, 0.57 † | 6,600 | 5 to 6 |
| No socket to the node's own bookie | 0.48, 0.49, 0.51 | 6,400 | 5 |
| A beat's entries leave all nodes together | 0.34, 0.38, 0.45 † | 3,100 | 13 to 14 |
| No streams in the writers' tick, and rarer probes while idle | 0.35, 0.63 † | 3,000 | 13 to 16 |

† In these runs the threads that write files took up to four times their usual CPU, while the others did not. That came and went whatever the code, also on the idle machine below. We did not find out why.

So the protocol gained 0.13 cores, sending together 0.13, and the own bookie and the journal's sleep about 0.02 each. **The shared buffer gained nothing that we could measure,** although I had expected 0.03.
It stays, because a silent member then holds no copy of its own, and because a beat's entries now arrive in one piece.

With idle logs the same benchmark took 0.17 cores and 1,670 wake-ups a second with BookKeeper's protocol, 0.10 and 850 with ours, and 0.09 and 570 at the end. Each is one run of code that was still cold.

Five real nodes on an idle machine, with two cores each and 3 million events a second, agree. Their storage threads took 0.49, 0.53 and 0.81 † cores with our protocol alone, and 0.39, 0.40 and 0.40 with all changes.

## The price of sending together

An entry waits for the next multiple of 10 ms by the cluster's clock, so all nodes send at the same moment and a disk syncs once or twice in a beat. Receipts come about 9 ms later.
Results do not: a seal waits for nothing, and takes along all that is waiting. Nor does an entry wait if it has a single batch, if its window is closing, or in a backlog.

The earlier attempt dropped this change and the own bookie, since each gained too little on a noisy cluster. Measured alone, and with a fourth copy, both show.

## What did not work

- **Checking a bookie's contact twice a second** instead of ten times saved 40 wake-ups a second in five nodes, and made five fault tests several times slower. It was undone.
- **Probes on the writers' thread** would save another 55. It was not built, since a node would then not notice that this thread hangs.

## A silent member

By reading, no step of a writer or a takeover waits for one silent member of four. It costs each log at most 4 MB in flight and 8 MB that are kept for it.
With one of five real nodes stopped for 8 s at 200,000 events a second, its four logs were fenced in 150 to 210 ms by cold code on four shared cores, and the saved rate did not dip.
An earlier run, with those cores overloaded by other tests, took 2.5 to 3.6 s. Neither time nor memory was measured at the reference load.

## What is left

Storage is at 0.35 to 0.40 cores, which is nearly twice the roofline of its design and six times that of the other. In a profile of the benchmark:

| Where | Cores |
|---|--:|
| The journal: its copy, write and sync, and its two threads | 0.11 |
| The ledgers: the second write, and the checkpoints | 0.08 |
| The writers and their sockets | 0.10 |
| The bookies' sockets | 0.07 |
| Marks, probes, repair and measuring the disk | 0.04 |

A log that is also the store, written directly into reused files by the thread that reads the sockets, would replace the first two rows by about 0.02 and save a hand-off or two.
That is **about 0.18 cores, or a tenth of the servers' CPU** without the JIT, and half of the disk's traffic. It is an estimate. A takeover would then replay from the disk and not from the page cache, unless the open window is kept in memory.

It has [since been built](write-once.md), and gained 0.13 cores.
