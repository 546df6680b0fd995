# A port that falls behind asks for fewer batches

Status: superseded. [A signal that comes in time](../decisions/ingest/asking-in-time.md) replaced it. Each thread of the port doubled the interval while it was behind. One core then carried 16,000 sources.

## The problem

With 60,000 sources on six full cores, a cluster saved a sixth of what was offered. A batch costs the port about 35 µs at any size, and the same events in fewer batches would have fitted.
The Java client already cuts more rarely while its receipts are late, but goes back to half a second with the first prompt one. So the node stays full.

## The signal

| Signal | Why not |
|---|---|
| The number of connections alone | It would lengthen the interval, and so what a killed sender loses, on a node that has room. |
| Slow receipts, or batches that wait for credit | A takeover or a slow disk causes those too, and fewer batches help neither. |
| Full processors | They miss a port whose one thread is full beside idle cores. |
| **How late the port's own timer comes round** | chosen: it shows a full thread and a full machine alike, and the timer was there |

`Intervals` adds up how late each tick is, beyond half of its 50 ms. At 750 ms it doubles the interval. No tick counts for more than 500 ms, so one pause or one close is not enough.
After 30 calm seconds it tries half the interval, and waits twice as long each time that this fails. A batch still goes at each window's end.

**My first version asked from 500 connections on.** The reference load's cold start then set it off, since all senders first come to one node, and it stood for over a minute. That looked like receipts of 500 ms at p99, and flattered the CPU.
Now it never asks a thread's senders for fewer than 2,000 batches a second, and it goes back at once when they leave. So neither the reference load nor the target's 2,500 sources on four cores are ever asked.

## Figures

One node had one core, and was warmed up for 35 s. Then 16,000 Java clients began at once, with 200,000 events a second. Each column is one run, on a busy machine.

| From 45 to 60 s | Never asks | Asks |
|---|--:|--:|
| Cores of the node | 0.99 | 0.55 |
| Saved, of what was offered | 82% | all |
| Events without a receipt, in seconds of load | 12, and growing | 2, which is half of the interval |
| Events that were redated | half | 1.5% |

It asked for 4 s within ten seconds, and had caught up after 40. Until then it was no better than the other: the small batches that clients have already cut must still be saved one by one.

## What it does not mend

| Load | Never asks | Asks |
|---|---|---|
| 39,000 sources; four cold nodes and three generators share five cores | receipts after 44 to 45 s at the median | after 19 to 25 s. The generators alone were 20 s behind |
| 20,000 sources; four nodes share two cores | not run | about half is saved, and the backlog grows |

In the second, the nodes' fixed costs and compilers take over half of the two cores. Clients time out, so each node has twice its share of connections, and a wish travels only in receipts. A profile had:

| Work | % of the samples |
|---|--:|
| The collector | 12 |
| `Credits.review`, which walks all waiting requests every 50 ms | 5 |
| `HeldBatches.tick`, likewise | 4 |
| `RefusalReports.tell`, which hashed every refused sender's name for every group | 2 |
| Reading and answering batches | about 9 |

The last two of those walks now keep a sender's groups, which removes the hashing: 2% here, and more with 256 groups. That was not measured again. Walking all that waits is still there.
