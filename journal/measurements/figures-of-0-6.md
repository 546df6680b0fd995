# The figures of 0.6.0

Status: a measurement. The manual of 0.6.0 gave these, and "this release" is that one.

## On one host

Five nodes with two cores each ran on one host with one disk, with default settings but for a retention of two minutes. [`magpie bench --url`](../../docs/benchmarks/benchmark.md) sent the load from 6,000 connections on other cores, and checked every answer.
Each version ran three times, in turn with the other. Both keep four copies of each log. A result's time counts from its window's end until a reader has it. Each row is sorted.

| | 0.5.0 | 0.6.0 | Goal |
|---|---|---|---|
| **12 million events a second, while one machine fails** | | | |
| Each run's latest result, s | 1.95, 2.27, 3.89 | 0.71, 0.82, 0.85 | 0.7: **missed** |
| Receipts at p99, ms | 516, 567, 1,471 | 140, 158, 163 | |
| **12 million, with no fault** | | | |
| Server CPU, cores | 2.65, 2.90, 6.64 | 2.14, 2.31, 2.55 | half: **missed** |
| Each run's latest result, s | 0.23, 0.24, 6.76 | 0.24, 0.28, 0.36 | |
| Receipts at p99, ms | 85, 132, 32,212 | 87, 95, 139 | |
| **3 million, with no fault** | | | |
| Server CPU, cores | 1.52, 1.57, 2.15 | 1.52, 1.54, 1.64 | 0.6 times: **missed** |
| Receipts at p99, ms | 76, 76, 129 | 78, 80, 81 | 100: met |

In each run with faults, a node fell silent for 5 s at every third window's end: first the publisher, then an owner that also restarted, and then another owner.
The host was busy in one round without faults, most of all for 0.5.0, which explains the highest figures. Those rounds used a build from shortly before the release.

The CPU of 0.6.0 includes its standbys, which follow each log near a window's end. It was measured after 50 s of load, while the JIT compiler was still at work. The launcher limits inlining, which saves about 0.08 cores at that time, and costs about 1% once a node is warm.

## Other faults

These are single runs of 0.6.0. The slow node is one of five with one core each, at 5 million events a second.

| Fault | The latest result, s | Goal |
|---|--:|---|
| One machine fails, at 3 million a second | 0.53 | 0.6: met |
| The same in three zones | 1.63 | 1.5: **missed** |
| A node runs for 10%, 35% or 70% of its time | 0.74, 2.28, 0.67 | 1.5: **missed** at 35% |
| The same at 35%, in three zones | 0.99 | 1.5: met |
| Three of twenty one-core nodes run at half speed | 2.12; 8% of a window redated | 1: **missed** |
| All nodes restart | 12.75 | 8: **missed** |

The journal has every run of [the faults](the-table-of-faults.md), and [what is left of the CPU](what-is-left-of-the-cpu.md).

## On forty machines

Forty servers with 256 groups took 100,000 sources and 10 million merchants from 40 machines with eight cores each. Beforehand, 14 of 57 servers and 20 of 60 senders failed `scripts/scaling/fitness`, and were left out.
The rate rose every 20 s. Then a server with four to nine groups failed at every other window's end. This is [one run](../../docs/benchmarks/scaling/forty-faults.json).

| Events a second | Results after, s |
|---|---|
| 37.5 M, on cold nodes | 1.9, 0.7 |
| 75 M | 1.1, 1.4 |
| 112 M | 2.4, 1.8 |
| 150 M | 6.0, 4.1 |
| 150 M; four pauses of 5 s, each with the next window | 5.7, 6.1; 5.5, 10.9; 11.0, 8.6; 1.7, 1.2 |
| 150 M; three simulated losses of power | 9.1, 9.2; 4.4, 6.2; 5.9, 1.5 |
| 150 M; three servers run for a third of their time | 4.1, 5.0; 3.0, 9.6; 1.3, 5.6 |

The times are until the first reader had the result. The last had it up to 8.3 s later. Receipts took 0.1 s typically, and 3.1 s at p99.
All 37.5 billion acknowledged events were replayed, and [every check](../../docs/design/torture.md#what-is-checked) passed. No result was partial, and no window had over 0.04% redated.

Every window waits for the slowest server and the slowest sender. The hosts took up to half the cores of single VMs, so about ten servers had given groups up, and the others were nearly full. In nine windows, one starved machine of the senders also held up over 100 groups.

Runs differ with the hosts' other load:

| Run at 150 M | Cores that hosts took from a mean server | Faults | Results after, s | Within 1 s |
|---|---|--:|---|---|
| An earlier build | 0.2 to 0.3 | 3 | 0.6 to 5.6 | 7 of 15 |
| Another | 0.1 to 0.25 | 2 | 0.7 to 4.9 | 5 of 14 |
| Before a fix for cascading moves | 0.4 to 0.5 | 4 | 9 to over 88 | none |
| With that fix | 0.2 to 0.5 | 10 | 0.7 to 10.5 | 3 of 22 |
| This release, as above | 0.3 to 0.5 | 10 | 1.2 to 11.0 | none of 22 |

This release was not measured on quiet hosts. [The journal](what-a-late-close-waits-for.md) traces the late windows.
