# Clients aim at every other flush

Status: in force. The Java client sends 15 ms ahead of a beat of 100 ms, and groups leave out the flush between. Its first version saved 6 to 12% of the CPU and 13% of the packets while nodes had room, and little on full ones.

## The problem

With few events in each batch, four nodes still took 1.25 cores for 12,500 batches a second. Two parts of that follow from when batches arrive.

- **Each flush costs about 2.5 ms on each node,** whatever it holds: 0.2 cores for the log's, the bookies' and the journal's threads. That is about thirty wake-ups, each with cold caches.
- **Two of three batches got a bare acknowledgement,** since Linux waits only 40 ms for an answer to carry it. [On real machines](../../measurements/where-the-time-goes.md) packets cost more than all computing.

A longer beat helps the first and harms the second. Receipts must also come within 100 ms.

## The options

| Option | Gain | Why not |
|---|---|---|
| A beat of 100 ms | 0.1 of 1.25 cores, in an early measurement | Receipts took 85 ms at the median, for every kind of sender, and nearly all were acknowledged apart. |
| A beat of 80 ms for crowded groups | 0.07 cores (estimate) | It leaves no slack under 100 ms, and adds packets. Not built. |
| Making Linux wait longer | none | As far as I know it, the wait is bounded by the round trip, or by 40 ms. Not tried. |
| The client delays its own acknowledgement | none on a network | The packet is sent all the same. Over loopback it would only move the cost out of the node's account. Not tried. |
| [Sending ahead of the beat by the sender's clock](cost-of-a-batch.md#the-node) | a tenth of the packets | It needs clocks within 10 ms, and every flush still has work. |
| **Aiming by receipts, at every other flush** | below | |

## What was built

`Aim` needs no clock. A receipt has the cluster's time, which shows how long ago the beat was. The client decides after every 16 receipts. If three quarters came within 40 ms and from the beat, it stays where it is.
Otherwise it aims, provided that most had waited for nothing but a flush. If it was aiming already, it goes back to its own random moment.
The phase only moves back, so no event waits longer than before. A fleet spreads over the five beats of its interval.

Groups still look every 50 ms. One whose last entry had eight batches or more leaves out the flush between if at most one in 64 as many are waiting. Those few wait up to 100 ms for the next.
Senders that do not aim, which are HTTP, Python, Node and 0.5.0's clients, keep both flushes at work and are served as before.

**The first version never gave up.** After three poor receipts it aimed again, 10 ms earlier each time. On forty VMs receipts take over 40 ms however well a client aims. So by reasoning, every client of a process kept moving, in step with the others, and cut about 5% more batches.
That run had busier senders, but also other faults, so this was not shown apart. The figures below are of that first version. The present one ran only on an overloaded machine, where it saved 4% of the packets and no CPU that showed.

## Figures

Four nodes shared three cores of a busy machine, and the load had two more. Each column is one run of 30 s, after 50 s of warming up. Cores are without the JIT, and batches were in form 5.

| | 2,000 sources, before | after | 4,000 sources, before | after |
|---|--:|--:|--:|--:|
| All threads, cores | 0.872 | 0.763 | 1.046 | 1.030 |
| The port and the peers | 0.265 | 0.230 | 0.370 | 0.361 |
| The groups | 0.139 | 0.115 | 0.186 | 0.178 |
| The log, the bookies and the journal | 0.153 | 0.115 | 0.167 | 0.167 |
| ZooKeeper, which did not change | 0.077 | 0.071 | 0.077 | 0.077 |
| Packets a second | 17,500 | 15,200 | 33,600 | 31,300 |
| Receipts, p50 and p99 in ms | 50, 110 | 31, 106 | 54, 186 | 37, 210 |

ZooKeeper's row says that the machine may have been 7% quicker in the second run, so the gain there is 6 to 12%.

**With 4,000 sources it gained almost nothing.** A beat's 800 batches then take these three cores longer than the lead, many clients miss it, and no flush is left out. The reference load has 600 sources for each core, as the first pair has.
I had expected a fifth of the packets. The client's acknowledgement of each receipt stays, and so do the batches at a window's end.

The node now sets `TCP_QUICKACK` only after a receipt that took over 32 ms. That call was 1.3% of the port's threads; the change was not measured apart.
