# Where a close spends its time

Status: a measurement. Half before the last seal. The fold now runs while the seal is written, and many regions on several threads.

This follows [the-close.md](../decisions/results/the-close.md) and [speed-of-the-merged-code.md](speed-of-the-merged-code.md).

## The problem

At the reference load a healthy result took 0.25 to 0.39 s, where 0.3.0 took 0.22. The goal was no worse than 0.3.0, and the aim 0.1 s.
**It now takes 0.19 to 0.27 s, with a median of 0.21. The aim is missed, and 0.4 s at 15 million events a second is not shown here.**

## The trace

Temporary log lines gave the time of each stage. Five nodes had two cores each, in JVMs that were under a minute old. These are milliseconds after the end, in the three traced windows of the run on the quietest host.
The code has the changes below, and also a client that ends its windows sooner and storage that writes once. So the gain belongs to all of them, and was not measured for each.

| Stage | Three windows |
|---|---|
| The first group seals | 74, 73, 51 |
| The last group seals | 108, 122, 92 |
| The last seal is durable | 124, 130, 106 |
| The last group is folded | 137, 157, 128 |
| The last node has folded and encoded its groups | 146, 168, 155 |
| The publisher has decoded all parts | 162, 178, 166 |
| The root, the suspects and the stored summary are made | 179, 199, 180 |
| The summary is durable | 186, 207, 187 |

The result's own append and the stream add 5 to 30 ms. Half of the time passes before the last seal: all 6,000 senders send a batch 10 to 30 ms after the end, and each node reads 1,500 of them.
The folds take 35 ms of CPU on each node, but 75 ms from the last seal to the root. They share the two cores with that burst's receipts and with the compilers.

## What changed

| Change | What it gains by itself |
|---|---|
| A group looks for watermarks in short steps until the grace, where it did so for 100 ms | On one node, seals that just missed those 100 ms came at 152 to 177 ms. The steps grow with the wait, so a dead sender costs about 20 more entries |
| The fold begins when the seal is appended, and the part is released when that is durable | The seal's sync, which took 10 to 30 ms, as far as cores are free. We had once taken it for a few milliseconds |
| The run of the dictionary ends on the last beat but one, and the queues are drained | Not measured alone. That work took about 20 ms of a node's CPU within the close, and is moved, not saved |
| Sorted counter summaries are merged, where they were sorted again | Less code. A gain was within the noise |
| With 128 regions or more, a node and the root fold slices on all compute threads | Four parts of 1,000 regions: 63 to 32 ms on three cores. **Nothing on a loaded node with two:** 66 to 102 ms before, and 77 to 112 after |
| A summary that is too large for its ranks is made again from the root, and not decoded twice | With 1,000 regions, from the last part to the JSON: 98 to 202 ms before, and 60 to 101 after |

With 1,000 regions, the results of one loaded node came after 0.41 to 0.57 s before the last two changes, and 0.41 to 0.43 s after.
The folds hardly grow with the rate: on one node they took 55 ms of CPU a window at 0.75 million events a second, and 65 at 2.5 million.

## What did not work

A fifth of the folds' samples were in the interpreter, since a method that is called a few times in each window never reaches the thresholds.
`-XX:Tier3MinInvocationThreshold=2 -XX:Tier4MinInvocationThreshold=10` lowered that to a seventh. But results took 0.17 to 0.24 s with the same median, and the compiler took 6 to 25% more.

Two runs at 15 million events a second had only 20 s of warm-up, on a starved host. Both still had the backlog of their cold start, with results after 2 to 9 s, and say nothing about the close.

## What is left

For 0.1 s the burst of last batches would have to go, for example by a watermark that is far cheaper than a batch. The trees could also ship fewer than 4,096 merchants, but that widens the bounds. Neither was built.
