# Where a batch and an idle node spend their time

Status: a measurement. The kernel has over half of a batch, and an idle node's cost is spread over thirty threads. No single step gains much, so most of the planned ones were not built.

## The question

Version 0.5.0 takes 0.43 cores + 30 µs a batch + 134 ns an event. At the reference load the first two terms are most of that. An early study planned four steps against them: a quiet node, one buffer from socket to journal, a connection that keeps its session, and fewer packets.

## Method

Four nodes shared three cores of a busy virtual machine, and were profiled with the kernel's frames. Runs a few minutes apart differ by 10% or more.
So where a change is within one node, two nodes of each build formed one cluster. Unchanged threads then agree within about 3%, except for those of the voters and of control, which depend on who leads. Each figure is one run.

**Counting packets with `nft` had inflated the earlier profiles.** Its rules were a fifth of the kernel's time for sending a receipt. The counters in `/proc/net/snmp` cost nothing.

## A batch

This is 0.5.0 with 12,500 batches a second of 24 events each.

| Part | µs a batch |
|---|--:|
| The kernel sends the receipt, delivers it over loopback, and takes the acknowledgement; without `nft`'s 4 | 14 |
| The kernel reads and polls; sleeping and waking | 6 |
| Parsing the head twice, and checking the batch | 3.9 |
| Netty's read buffer | 1.1 |
| `TCP_QUICKACK` | 1.0 |
| Credit, asked and given back | 1.0 |
| The chain of futures, on both threads | 1.8 |
| Finding the session, and adding to it | 1.0 |
| Admission | 0.8 |
| Looking up the regions | 0.3 |

| Step | Gain |
|---|---|
| [Clients aim at every other flush](../decisions/ingest/aiming-at-the-beat.md) | 6 to 12% of the nodes while they have room |
| Each thread reads into one buffer that it keeps | Netty's allocator was 1.7% of the port's threads, and is now under 1% |
| A group with room samples its senders' shares a quarter as often | With form 6 each look decodes a whole batch, which was 5 to 8% of the groups' threads. It was 2% afterwards, and 11% in a backlog at 12 M events a second. |
| A connection keeps its session; callbacks in place of futures | **Not built.** They could save at most 1 and 1.5 µs. A session that a connection holds must be dropped at each takeover, expiry and checkpoint. |
| One buffer from the socket to the journal | **Not built.** A copy costs about 0.16 ns a byte, so each is under 1 ns an event for each node that makes it. The journal's cannot go, since a bookie must check an entry before it may take it. |

## An idle node

Four idle nodes took 0.43 cores just after a load, with 3,900 wake-ups a second. An earlier measurement had 0.24.

| Work | % |
|---|--:|
| ZooKeeper, for about 50 requests a second from a dozen callers; the voters' own threads | 29 |
| Messages between nodes, of which CBOR is a quarter | 17 |
| The control thread, of which reading `/proc/stat` is a seventh | 12 |
| Scrubbing | 8 |
| Checkpoints, marks, and measuring the disk | 14 |
| The logs' and groups' ticks, and probes | 16 |

Each wake-up takes 60 to 100 µs, in code that has left the caches.

| Step | Gain, in cores of four nodes |
|---|---|
| The scrubber opens each file once in a step | None that showed: its thread took 0.016 before, and 0.013 to 0.020 after. Opening was a third of it in the profile. |
| Measuring the store no longer tries to list each file | From 0.0096 to 0.0078, in separate runs |
| Heartbeats without CBOR | **Not built.** All CBOR is 0.017, and heartbeats about half of that. It needs a second codec for a message that changes often. |
| Fewer marks, probes or checks of contact | **Not built.** Each is 0.003 to 0.015, and sets how soon a fault is noticed, or what an old disk can hide. |

## The JVM

The compilers take 0.3 cores in the second minute, which is more than any of the above. [Nine options](compilers.md) had been tried against that, and no new one was.
The parallel collector took 0.451 cores for two nodes against G1's 0.460, which is within the noise. Its full collections would look like failures, so the launcher is unchanged.

## All of it together

**The goal of 0.6 of 0.5.0's CPU is missed.** With a million events a second from 2,000 sources, four nodes of 0.5.0 took 1.04 cores without the JIT. The new build took 1.09 and 1.08, with form 6 and with standbys that follow, whose replays took 0.08.
The port fell from 0.29 to 0.26, and the groups from 0.18 to 0.16. Storage did not fall. The machine was overloaded by other work, and at 45 ms for the median receipt against 54, most clients had evidently given up aiming. The answers were not replayed.
