# Flow control by credit

## The problem

A failure leaves a backlog, and under a backlog 0.3.0 did less work than without one. Counters in a throw-away build showed why. In the 70 s after a crash of all
(three nodes of two cores, 3.5 M events/s), the nodes received 28.9 GB, parsed 8.9 GB and saved 6.6 GB. Of the refused bytes, nine tenths were refused by `InFlight` before parsing, and
most of the rest by the `Inbox` after it. Each refused batch came again, so reading took the processors that saving needed. Higher limits did not help, and neither did removing a copy.
Nothing preferred the window whose result was overdue.

## The design

[The architecture](../docs/architecture.md#flow-control) states it in ten sentences. `Credits` replaces `Pacer`, `InFlight`, the reservation for exports, the check before parsing, and the adaptive limit of the `Inbox`.
The `Inbox` keeps a fixed bound, because each node gives out credit by itself and their sum can exceed the owner's memory. `Backlog`, `FairShare` and `FairBudget` remain for room that cannot be waited for.

| Question | Chosen | Rejected, by reasoning unless it says otherwise |
|---|---|---|
| How does a client learn that it is held? | An empty receipt for sequence -1. The client of 0.3.0 takes any receipt for progress, so it stays too, with no code for it. | A new kind of reply breaks that client. A 429 that means "stay", as in the prototype, makes it send the batch again. |
| When is it told? | Only while its group answers this node. | Always: a node that is cut off from its peers would keep its clients. |
| Tokens or windows first? | Tokens. | Windows: any token could get ahead of all others by dating its events back. |
| Order by the event's time? | By its window, and then by what the source holds. | By time, a light sender would wait behind every flood with a backlog. |
| Small requests first within a window? | No. | The largest senders would start last, and the window closes only when they are done. |
| A sender that stalls with credit? | It loses it after 50 to 100 ms, and goes on in the port's buffer as before. | Closing it would hurt slow links. A longer lease lets a few stalled connections block a group. |
| Credit from the owner, by messages? | No: each node follows the owner's answers, as TCP does. | It would add a protocol that must survive takeovers. The price is that an owner can still refuse a forwarded batch. |
| A fixed limit? | No. | 3 MB, as in the prototype, is several seconds of work for a slow node or for spans, and a seal waits behind it. |

A batch that carries the watermark which ends a window may hold only later events. It would have waited behind the next window's backlog, so its watermark counts as its age.

## What went wrong

- The first rule halved the *limit* after a slow answer. A slow group that used a tenth of its limit then needed four rounds of ever longer waits before anything was held, which
  `OverloadScenariosTest` showed. Now it is cut to half of what is in use.
- **The first client left after 400 ms of silence whenever it was held,** however slow its receipts had been. A saturated node misses that now and then, so clients moved, sent everything again, and made it worse.
  That cost a quarter of the throughput under overload (below). On one cluster of three one-core nodes, offered 7 M events/s for 13 s, 2,000 such clients made 11,757 moves and 36,968 retries, and 2.8 M/s were saved.
  Clients of 0.3.0, run next on the same, by then warmer, nodes, made 1,744 moves and 2,149 retries, and 4.1 M/s were saved. So the client keeps the timeout of 0.3.0, which follows its receipts.
- The simulated senders send a batch again every 200 ms even while it is held. Its copies filled the line, and a backlog in `WatermarkScenariosTest` took 4.6 s, where 0.3.0 took 1.0 s and 2.5 s are allowed.
  We first made those senders wait, as the Java client does. A reviewer refused that: any sender may repeat a batch, and a held socket is not read, so the node cannot even see that a try was abandoned.
  A binary batch now has one place in a node's line, which its latest try takes over, and the test passes with its senders unchanged. An HTTP request shows no sequence number before it is parsed, so its copies still wait side by side, for five seconds at most.
- Reading 2 KB at a time from every new connection left input unread in the sockets of HTTP readers, so that closing one reset it. Only a connection that may have to wait reads so little.

## Measurements

Each is 0.3.0 (3c945623) against 0.3.0 with this change alone, in turn on an idle AMD EPYC with 32 cores, each with its own client, default settings and a heap of 2 GB.

**One machine fails at 12 M events/s.** Five nodes of two cores, 6,000 sources, 25 s of warm-up and five windows. A node falls silent as the first and the fourth window end. Every published answer was checked, and none was wrong or partial.
These runs had the first rule for the limit, and the first client.

| Run | Results after their windows' ends (s) | Most redated in a window | Receipts, p99 (s) |
|---|---|--:|--:|
| 0.3.0 | 10.34, 3.87, 4.02, 8.31, 3.83; senders dropped 29,060 events | 6.2% | 11.4 |
| Credit | 2.54, 0.65, 0.44, 1.96, 0.57 | 0.01% | 1.3 |
| 0.3.0 | 6.92, 3.21, 1.10, 5.84, 1.12 | 0.008% | 4.1 |
| Credit | 3.39, 0.85, 0.47, 2.91, 0.79 | 0.026% | 2.3 |
| 0.3.0 | 5.47, 1.28, 1.10, 4.53, 1.12 | 0.016% | 2.4 |
| Credit | 5.04, 0.52, 0.49, 3.49, 0.82 | 0.014% | 2.7 |

The median of the worst results fell from 6.9 to 3.4 s, and the aim is under one. The prototype reached 2.1 s, but it also had a larger young generation, a heap touched in advance, and a more patient second standby.
I did not trace where the remaining time goes.

**A crash of all, and overload,** side by side on separate cores, still with the first client. The crash is of five nodes of two cores at 3 M events/s, which start again after 5 s.
The overload is 9 M events/s from 3,000 sources for 28 s, on three nodes of one core. Its rates are of receipts, retries included, in the last 21 s, and of published events over all 28 s, in which the load also starts.

| Run | Results after the crash (s) | Receipts (M/s) | Published (M/s) | The host |
|---|---|--:|--:|---|
| 0.3.0 | 25.6, 15.8, 5.9, 0.3 | 4.09 | 3.51 | kept the processors waiting for 19 s |
| Credit | 16.8, 7.5, 0.3, 0.3 | 5.96 | 3.96 | quiet |
| 0.3.0 | 17.7, 7.9, 0.4, 0.2 | 7.94 | 6.96 | quiet |
| Credit | 17.4, 8.3, 0.4, 0.3 | 5.74 | 4.01 | quiet |
| 0.3.0 | 17.3, 7.4, 0.3, 0.3 | 8.21 | 7.44 | quiet |
| Credit | 45.6, 40.6, 39.7, 30.1; 22% of a window redated | 1.64 | 0.95 | kept them waiting for 487 s |

Credit gains nothing after a crash of all at this load. Under overload it was *worse*, which led to the change in the client. 9 M/s also proved to be only a little over these nodes' capacity, not twice it.

**Overload again, with the final client.** Two clusters of three one-core nodes ran side by side, 15 s at 3 M events/s and then 20 s at 9 or 16 M. These are receipts in the last 13 s.

| Offered | Credit, three runs (M/s) | 0.3.0 |
|---|---|---|
| 9 M/s | 5.51, 5.53, 4.50 | no figure |
| 16 M/s | 5.06, 5.01, 4.53 | no figure |

All three runs of 0.3.0 exceeded the 70 s that a run was allowed, for a reason that was not recorded; those with credit took 60 s. So the rate now holds when the offer rises from 9 to 16 M/s (91 to 100%).
But 0.3.0 saved 8 M/s in two of the three runs above, on another host and with a longer warm-up, and credit has not been seen to reach that. **Its best rate on one-core nodes may be lower.**
The suspects are the notices, the small reads while a group is congested, and a limit that stays low because a saturated node always answers slowly. None was measured.

## What is left

- A trace export shows its source only once it has arrived, so it waits in the port's buffer and not in its socket. Beyond 1% of the heap it gets 429.
- With TLS a held connection keeps a decrypted record of up to 16 KB. Some thousands of those exceed what connections may hold, and the oldest are closed. That was not measured.
- A held client leaves a silent node after 400 ms only while its earlier receipts were prompt. After slow ones it waits up to 4 s, as in 0.3.0. A timeout that follows the gaps between notices is untried.
- A client leaves a node whose group has been silent for 500 ms and its own timeout, and sends its batches again elsewhere. So during a long outage a batch can still cross the network several times.

## The tests

| Was | Is |
|---|---|
| `PacerTest`, `InFlightTest`, and the adaptive limit in `InboxTest` | `CreditsTest`. A turn no longer ends after 2.5 s without an answer, since that let a flood in without bound; the waiting body gets 429. |
| An export that leaves no room to save it gets 413 (`RoundsTest`) | It is saved. |
| A flood is refused (`OverloadScenariosTest`, `RetryScenariosTest`, `BinaryTest`) | It is held. |
| A light sender beside 40 floods without tokens is answered within 200 ms (`FairnessScenariosTest`) | It is never refused, and is answered once the older batches are. The other five cases are unchanged. |

`SurgeScenariosTest` gives a simulated node a processor that reading and logging both take. `BinaryTest` and `LimitsTest` have the senders that stall, and `SenderTest` the held client.
