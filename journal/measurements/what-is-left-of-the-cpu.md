# What is left of the CPU

Status: a measurement. The servers take 0.8 of 0.5.0's CPU at 12 M events a second and 1.0 at 3 M, where the goals were 0.5 and 0.6. The profile is flat, and six small steps gained a few percent.

## Beside 0.5.0

Five nodes had two cores each on an otherwise idle machine, with 6,000 sources. CPU is from 50 to 80 s after the load began. The builds ran in turn, and every answer was checked and right.
The new build has the first four steps below, and standbys that follow from their snapshot to the window's end. "Host" is the CPU time, in seconds, for which the machine waited for its host.

| Load | 0.5.0: cores | Receipts p99, ms | Host | Now: cores | Receipts p99, ms | Host |
|---|--:|--:|--:|--:|--:|--:|
| 12 M/s | 2.90 | 132 | 20 | 2.14 | 87 | 1 |
| | 6.64 | 32,212 | 2,180 | 2.55 | 139 | 403 |
| | 2.65 | 85 | 2 | 2.31 | 95 | 1 |
| 3 M/s | 1.52 | 76 | | 1.54 | 80 | |
| | 2.15 | 129 | busy | 1.52 | 81 | |
| | 1.57 | 76 | | 1.64 | 78 | |

The second pairs met a busy host, so the ratios are from the others. **Following came back in the same build. By the profiles it takes about 0.15 cores, which is more than the steps gained.**

The other kinds of traffic ran once each, at 3 M/s and from 40 to 60 s, **before any of the steps and without following** (09291ab3).

| Traffic | 0.5.0: cores | Then: cores | |
|---|--:|--:|---|
| Flat | 2.21 | 2.10 | |
| 30% of the events have new keys | 1.89 | 1.82 | |
| 1,000 regions | 1.87 | **2.17** | Receipts took 168 ms at p99 against 80, and results 0.73 s against 0.55. |

With 1,000 regions, lookups of their names took 0.1 cores, and taking and loading snapshots at least 0.06, beside their share of the sockets and the collector. 0.5.0's standbys did nothing until a fault.
That case was not run again after the fifth step, so its goal stands as missed. **TLS and a stale list were not measured.**

## The profile, and the floor

Both profiles are at 12 M/s with the kernel's frames, on a machine that was full with other work. Nodes were kept from asking for longer intervals. The first has five nodes, from 50 to 80 s, before the steps.
The second has four, from 50 to 240 s, after them and with following. Two of its nodes lacked the compiler's list.

| Cores | Before | After | Floor | The floor is |
|---|--:|--:|--:|---|
| Counting at the owners | 0.47 | 0.49 | 0.15 | 12 ns an event (estimate) |
| The rest of the groups: sessions, admission, entries, answers | 0.23 | 0.21 | 0.03 | one copy, and 2 µs a batch (estimate) |
| The kernel, for receipts and batches | 0.16 | 0.16 | 0.16 | as measured: one `recv` and one `send` a batch |
| The rest of the port, and messages between nodes | 0.27 | 0.27 | 0.05 | the check and the digest, and 1 µs a batch (estimate) |
| Storage: the kernel's copies, writes and syncs, and checksums | 0.14 | 0.14 | 0.14 | as measured: four copies |
| The rest of storage, with the standbys' reads | 0.27 | 0.28 | 0.03 | one copy into each journal's buffer |
| Seals, folds and standbys | 0.04 | 0.17 | 0.02 | the seals |
| The compilers | 0.36 | 0.15 | 0 | they fall to 0.09 by the fourth minute |
| Control, the voters and the collector | 0.21 | 0.19 | 0.02 | (estimate) |
| **All** | **2.15** | **2.06** | **0.6** | |

So the floor is about a fifth of 0.5.0's CPU, and the goal of 1.4 cores is not against physics. But no method of Magpie's has over 2% of the samples.

- **A batch costs about 25 µs in Java,** on the port's thread and the group's. That is spread over some thirty places, nearly all of which touch an object that was last used half a second ago. The machine has no counters to prove that those are cache misses.
- **The 13% of events whose names are spelt take 42% of the counting,** or 135 ns each. Latencies take a third.
- At 3 M/s the batches, the flushes and the idle work are the same, and so is most of the cost. Form 6 saves nothing on them.

Reaching the goal would take a different design for a batch, with one flat record for each connection and no Netty, futures or maps between the socket and the entry. By the table that is worth 0.3 to 0.4 cores. It was not tried.

## Each step

| Step | Gain by itself | Measured by |
|---|---|---|
| [A list of callees that C2 may not inline](../decisions/operations/not-inlining.md) | 0.08 cores from 60 to 90 s; later about 0.015 is lost | nodes with and without it in one cluster |
| The home region's latencies and its slow events in one pass | 36.9 → 36.1 ns an event | builds in turn on one thread, with [Turns.java](../decisions/summaries/event-cost/Turns.java) |
| The cells note what they refuse in a loop of its own; a batch's regions are looked up together | 36.9 → 35.7; 28.8 → 28.1 | the same |
| An entry's events are copied once less | 0.029 → 0.021 cores | the two profiles |
| A listed region is known by its rank, where the owner made three lookups by name | about 0.03 → 0.01 cores | the same, with 16 regions |
| A batch is decoded once for all its windows and for the views | **not measured.** By arithmetic 3 of the 28 ns that three labels add | |

Copies of one build differ by up to 3% in those turns. With three copies of each, the three changes to counting and the third variant below together gave 32.5 → 31.8 ns at 12 M/s, and 38.5 → 37.6 at 3 M/s.
This Xeon took 29 to 37 ns for the same code, depending on its neighbours. **So a replay's 25 ns are still missed.** Replays without a list were not measured again.

## What lost

The patches apply to the code before these steps. The last four also need the third, and the first two changes to counting.

| Variant | ns an event |
|---|---|
| [A latency's cell from its leading zeros](what-is-left-of-the-cpu/cells-by-leading-zeros.patch) | 36.9 → 36.9 |
| [Listed counts raised at once](what-is-left-of-the-cpu/listed-counts-at-once.patch) | 36.9 → 36.5. It had lost on an EPYC |
| [A queue's hashes in a pass of their own](what-is-left-of-the-cpu/hashes-first.patch) | 36.9 → 36.4, which is within the noise |
| Queues of twice the length | 36.9 → 36.2, for 1 MB more in each group's window |
| [Fetching only the entries that a queue needs](what-is-left-of-the-cpu/fetch-in-place-of-sweep.patch) | 28.8 → 30.0, and 30.8 with queues of half the length |
| [Cells without a branch](what-is-left-of-the-cpu/cells-without-a-branch.patch) | 28.8 → 29.8 |
| [One latency from each word, in a simpler loop](what-is-left-of-the-cpu/one-number-a-word.patch) | 28.8 → 28.8 |
| [Queueing names in a loop without calls](what-is-left-of-the-cpu/queue-without-calls.patch) | 28.8 → 28.3, and 31.8 → 32.3 with three copies |

**My wrong guess** was that the calls for each spelt name, which the compiler does not inline, were much of its cost. I had also expected the small gains to add up to a tenth.

## The next step

A standby that follows calls `WindowRecorder.measure` again and again, to resize its lease. That took 0.06 cores, which is more than its counting. Of it, 0.026 is `KeyStore.keyBytes`, which sums all keys' lengths through a stream, and could be a running sum.
It was found too late for 0.6.0.

## The tests

No test checked that a list lets no event into a retired region: with the owner's check planted out, the regions' scenarios passed. `ListScenariosTest` now has one that fails for it. `RegionSieveTest` fails if lists share their ranks.
