# Half the CPU: where the bottleneck went

Status: a measurement. From the client port to storage's wake-ups, and then evenly everywhere. The CPU fell to 0.5 to 0.6, and cold starts on slow hosts still fail.

## The problem

Version 0.2.0 took 3 to 5 cores for the reference load, and a quick takeover then had to wait for a processor. The goal was half of that, and twice the events for each core with large batches.
**We reached 0.5 to 0.6 of the CPU, and 1.4 times the events.** This entry follows the profile from round to round. [The benchmarks](version-0-3-on-real-machines.md) have the final tables.

Each round ran the newest code and 0.2.0 in turn on the same five 4-core VMs, with a new seed and every answer checked. The rounds had one run each, and their records are in `peer/results/0.3-rounds.jsonl`.
The same 0.2.0 took anything from 3.1 to 5.2 cores, depending on the hosts, so only the ratios can be compared between rounds.

## The rounds

| | Round 1, `86ff59f` | Round 2, `5e3b691` | Round 3, `ba304b8` | Final, `b7671bf` |
|---|--:|--:|--:|--:|
| Server cores of 0.2.0 | 3.14 | 3.17 | 4.26 | 5.24, 5.19, 4.46 |
| The new code's share, with defaults | 0.77 | 0.56 | 0.61 | 0.61, 0.50, 0.59 |
| … with a batch every 100 ms | 0.98 | 0.84 | 0.87 | 0.77, 0.75, 0.81 |
| Events for each core at large batches, as a multiple | 1.10 | 1.33 | 1.27 (12 M/s) | 1.39, 1.42, 1.45 |
| The client's threads | 0.34 | 0.21 | 0.25 | 0.23, 0.26, 0.28 |
| From the seal to the result | 0.53 | 0.28 | 0.31 | 0.32, 0.27, 0.30 |

**At the start**, the client port's threads took 30% of 0.2.0's CPU, the groups' threads 26%, storage over 20% and the JIT compilers 10%. The hottest methods were the flush of a receipt (9%), encoding an entry (8%) and summarising (7%).

**Round 1** had [batches of 500 ms](../decisions/clients/batch-interval.md), [the new entry format](../decisions/ingest/one-pass.md), a cheaper seal and [less inlining](../decisions/failover/cold-starts.md). The port fell from 0.95 cores to 0.54, and the groups from 0.82 to 0.57.
Storage had not moved, and was now the largest part, at 0.82 of 2.41 cores. A fifth of all samples lay in the kernel, putting threads to sleep and waking them. On these VMs the bottleneck was wake-ups, and not the work on events.

**Round 2** had [a beat of 50 ms and fewer threads on the way to the disks](../decisions/storage/append-path.md), [the client on the JDK's selector](../decisions/ingest/cost-of-a-batch.md) and [the early fold](../decisions/results/the-close.md).
Storage fell to 0.42 cores, and wake-ups to 15% of the samples. The groups (0.49), the port (0.47) and storage were now about equal, and no method of Magpie's had more than 5% to itself.

**Round 3** had quicker lookups of names, and showed no gain that we could tell from the change of hosts. After it the port began to work in rounds of 8 ms, and the new failure detector came in. The final runs show a gain with a batch every 100 ms, and none with the defaults.

## Why half was missed

These are the cores of the first final run, by thread.

| | 0.2.0 | Now | Share |
|---|--:|--:|--:|
| The client port | 1.58 | 0.73 | 0.46 |
| The groups: encoding, compressing and summarising | 1.27 | 0.73 | 0.57 |
| Storage | 1.35 | 0.89 | 0.66 |
| The JIT compilers | 0.55 | 0.37 | 0.67 |
| Sealing and folding | 0.09 | 0.03 | 0.32 |
| The rest: control, ZooKeeper and the collector | 0.40 | 0.43 | 1.1 |
| All | 5.24 | 3.18 | 0.61 |

The port has a fifth as many batches, but takes almost half the CPU. It still checks every event, and each of its wake-ups probably finds fewer sockets ready. Storage pays for each entry and each sync, and receipts cannot afford a longer beat: their p99 is already at 100 ms.
The last row does not depend on the load, and did not shrink. Together the kernel's switches, wake-ups and interrupts are about a quarter of the samples.
The designs that were tried and dropped are in [append-path](../decisions/storage/append-path.md#what-we-tried-and-did-not-keep), [cost-of-a-batch](../decisions/ingest/cost-of-a-batch.md#the-node) and [one-pass](../decisions/ingest/one-pass.md). The largest step that is left is a journal that is also the store.

## Why twice the events was missed

With a batch a second, 0.2.0 already has the benefit of large batches, so only the work on each event and on each byte can shrink. At 6 M/s the groups fell from 1.60 cores to 1.11, storage from 1.37 to 0.84 and the compilers from 0.44 to 0.22. The port stayed at 0.65.
Twice the events would have meant 2.27 cores in all, and the port, storage, the compilers and the fixed costs take 2.16 without the groups.
In the profile, building an entry takes 15% (Zstandard 4%, numbering the names 5%, decoding 4%), summarising 13%, and checking batches at the port 4%.

At 12 M/s the ratio was 1.7 to 2.0, but only because 0.2.0 was overloaded on those hosts and wasted CPU on takeovers. We do not count that. Where both kept up, it was 1.27.

## Cold starts

| Five 2-core VMs, TLS, the whole load at once | Cores to make up the events | Freshness of the first six windows, s | Logs taken from live nodes |
|---|--:|---|--:|
| `86ff59f` | 1.1 | 1.2, 0.9, 0.8, 1.0, 0.8, 1.1 | 0 |
| … with the first compiler only | | 0.8, 0.8, 0.9, 1.0, 0.8, 0.8 | 0 |
| `5e3b691` | | 2.7, 0.6, 0.3, 0.6, 0.4, 0.4 | 0 |
| 0.2.0 on the same machines | 1.0 | 2.0, 1.3, 1.1, 1.0, 1.2, 1.2 | 0 |
| `047ec78`, three runs | 1.5 to 1.7 | 3.8 to 15, or none yet | 4 to 21 |
| `b7671bf`, four runs | 1.6 to 2.0 | 5.1 to 33, or none yet | 1 to 12 |
| 0.2.0 on the same machines, four runs | | 1.4 to 8.6; one partial | 0 or 1 |

Two things changed between the runs that met the goal and those that missed it: the hosts were slower, and the new failure detector had come in. **We did not run them apart**, so we cannot say how much each contributes.
The machines were full, with 8.1 to 8.6 of ten cores busy and more than one stolen by the host. The network tunnels and the kernel's threads took over three, the compilers 1.0 to 1.4, and the port about 1.3.
Version 0.2.0 could not keep up there either, but it left the logs where they were. The new detector suspects a node after 400 ms of silence, which the 6,000 handshakes of the first second are enough to cause, and each takeover adds a replay to a full machine.
The same happened after power cuts of all nodes. It is not the collector, whose longest pause in those runs was 83 ms.
Using only the first compiler cost no more CPU in the first minute, and is worth a trial for machines this small.

## Failover still waits for a processor

In a surge to three times the rate, a failure delayed results by 11 to 16 s. In one of those faults the logs were served again after 0.8 to 4.6 s, and the rest of the time went into the backlog, for which the window stayed open.
A surge alone, with a partition that came too late to matter, cost 0.6 s. We did not profile these faults.

## Wrong guesses

- Round 1 profiled the new code while measuring it, and ran it first on fresh VMs, whose first touch of each page is dear. Both counted against it. Later rounds profile afterwards, and touch the memory beforehand.
- I blamed full collections of the smaller heap for the stalls after a power cut of all. The collector's log showed none.
- Starting 132 VMs and their plans took longer than I had allowed, so the first run on each set began late. The partitions also took longer to take hold than in a small cluster, and missed the close.
