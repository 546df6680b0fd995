# Flow control by credit

Status: in force. Batches were refused and sent again. Now they wait in their sockets for credit, oldest window first.

## The problem

A failure leaves a backlog, and under a backlog 0.3.0 did less work than without one. Counters in a throw-away build showed why. In the 70 s after a crash of all
(three nodes of two cores, 3.5 M events/s), the nodes received 28.9 GB, parsed 8.9 GB and saved 6.6 GB. Of the refused bytes, nine tenths were refused by `InFlight` before parsing, and
most of the rest by the `Inbox` after it. Each refused batch came again, so reading took the processors that saving needed. Higher limits did not help, and neither did removing a copy.
Nothing preferred the window whose result was overdue.

## The design

[The architecture](../../../docs/design/overload.md#flow-control) states it in ten sentences. `Credits` replaces `Pacer`, `InFlight`, the reservation for exports, the check before parsing, and the adaptive limit of the `Inbox`.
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
But 0.3.0 saved 8 M/s in two of the three runs above, on another host and with a longer warm-up, and credit has not been seen to reach that. So we feared that its best rate on one-core nodes was lower.
The suspects were the notices, the small reads while a group is congested, and a limit that stays low because a saturated node always answers slowly. The next section shows that the fear was wrong.

## Is credit slower on saturated nodes?

No. The 8 and the 5.5 M/s with the final client came from different hosts and methods, and the same code saves anything from 3 to 7.8 M/s, depending on what else the host does. Nothing was changed.

These runs compare 0.3.0 (3c945623) with 14df2175, each with its own client, on an AMD EPYC with 32 virtual cores. So they include the other changes since 0.3.0, but not the later "Give a batch one place in the line for credit".
A cluster is three nodes of one core, with five more cores for `magpie load` and its 3,000 sources. Each rate has a new load process, which is killed at the end, and the first rate is a warm-up at 3 M/s.
Figures are millions of events a second that the *clients* count as saved, so a retry counts once. They leave out each rate's first 5 s. Published answers were not checked.
The script, `trials/saturate.py`, and the switches for the variants are in [a patch](flow-control-trials.patch) for commit 14df2175.

**The best rate.** Two clusters ran side by side, and then swapped cores. Each rate lasted 20 s, but 9 M/s lasted 25 s and 14 M/s 30 s. In brackets are the millions of events that were pending at the end. The host was quiet.

| Offered | 0.3.0, first | Credit, first | 0.3.0, second | Credit, second |
|--:|--:|--:|--:|--:|
| 4 | 3.99 (1) | 4.00 (1) | 4.20 (1) | 4.08 (1) |
| 5 | 4.72 (6) | 4.84 (4) | 4.97 (2) | 4.99 (2) |
| 6 | 6.20 (3) | 6.36 (2) | 6.12 (2) | 5.99 (2) |
| 7 | 6.25 (15) | 7.24 (12) | 6.80 (8) | 6.97 (3) |
| 9 | 5.37 (56) | 7.29 (30) | 6.54 (65) | 7.82 (41) |
| 14 | 6.22 (79) | 7.40 (102) | 6.14 (113) | 7.11 (94) |

0.3.0 kept up with 6 M/s, and credit with 7, though with a backlog in its first run. At the highest offer credit saved 100 and 91% of its best rate at any offer. The generator fell behind there, and really offered only 9 to 11 M/s.

**A long overload.** The versions ran in turn, in the order of the table. Each run had four clusters, one for each rate, whose cores changed from pair to pair. The load lasted 65 s, and these are its last 40 s.

| Run | Offered 6 | 7.5 | 9 | 16 | The host kept the processors waiting for |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 1.05 | 0.50 | 0.89 | 0.39 | 1,285 s |
| Credit | 3.14 | 3.12 | 3.04 | 3.05 | 514 s |
| 0.3.0 | 2.44 | 2.31 | 2.41 | 2.55 | 182 s |
| Credit | 5.41 | 4.23 | 5.52 | 5.26 | 1 s |
| 0.3.0 | 3.73 | 3.04 | 3.28 | 3.23 | 0 s |
| Credit | 5.67 | 6.25 | 6.16 | 6.02 | 2 s |

Only the last three rows are fit to compare. With 16 M/s asked for, the generator made about 11.5, which is twice what credit saved, and credit kept 95 and 96% of its best rate. The senders' buffers overflowed in all these runs, and dropped events.
0.3.0 starts at 4 to 5 M/s and sinks to 3 as the backlog grows, so a short run flatters it. Its profile shows why: the port's thread takes 42 to 46% of a node and the groups 22 to 24%, against 24 to 27% and 31 to 39% with credit.

One cluster with credit, offered 7.5 M/s, saved only 0.8 M/s for one span of 5 s, without a takeover or a refusal. The cause is unknown. The kernel came under pressure for TCP memory once in each run with credit and never with 0.3.0,
since held batches wait in sockets and twelve nodes and their senders shared one kernel. That is a suspect, and was not followed up.

**The suspects.** Four clusters ran side by side, twice, with 20 s at each rate and 25 s at the last, during which the first two rows of each round were profiled.

| Round | Variant | Offered 6 | 8 | 16 | Takeovers |
|---|---|--:|--:|--:|--:|
| 1 | 0.3.0 | 3.53 | 4.00 | 3.92 | 3 |
| 1 | Credit | 4.02 | 4.12 | 4.64 | 0 |
| 1 | A fixed limit of 4 MB | 2.83 | 3.94 | 4.45 | 6 |
| 1 | No notices | 3.45 | 4.12 | 5.03 | 2 |
| 2 | 0.3.0 | 4.96 | 5.04 | 4.75 | 0 |
| 2 | Credit | 5.73 | 6.43 | 4.38 | 0 |
| 2 | No small reads | 5.49 | 6.01 | 4.94 | 0 |
| 2 | All three | 5.21 | 5.63 | 5.37 | 0 |

No variant wins at every rate, and one run of each cannot show a gain of a tenth. Each was better than plain credit at 16 M/s, except the fixed limit, and none was better at 6 or 8. The fixed limit brought refusals back.
In round 2 credit kept only 68% of its best rate at 16 M/s. That is the one miss of the goal of 90%, and the one case in which 0.3.0 saved clearly more. The longer runs did not repeat it.

The profiles bound what is left to gain. Sending takes 6 to 8% of a node with credit and 3 to 5% in 0.3.0, the ticker 1 to 2%, and the package `credit` 1 to 2%. So the notices cost about 5% at most, and only while senders are held.

## What is left

- A trace export shows its source only once it has arrived, so it waits in the port's buffer and not in its socket. Beyond 1% of the heap it gets 429.
- With TLS a held connection keeps a decrypted record of up to 16 KB. Some thousands of those exceed what connections may hold, and the oldest are closed. That was not measured.
- A held client leaves a silent node after 400 ms only while its earlier receipts were prompt. After slow ones it waited up to 4 s, as in 0.3.0. Its timeout [now follows the gaps between notices](../failover/where-a-takeover-spends-its-time.md#the-client).
- A client leaves a node whose group has been silent for 500 ms and its own timeout, and sends its batches again elsewhere. So during a long outage a batch can still cross the network several times.

## The tests

| Was | Is |
|---|---|
| `PacerTest`, `InFlightTest`, and the adaptive limit in `InboxTest` | `CreditsTest`. A turn no longer ends after 2.5 s without an answer, since that let a flood in without bound; the waiting body gets 429. |
| An export that leaves no room to save it gets 413 (`RoundsTest`) | It is saved. |
| A flood is refused (`OverloadScenariosTest`, `RetryScenariosTest`, `BinaryTest`) | It is held. |
| A light sender beside 40 floods without tokens is answered within 200 ms (`FairnessScenariosTest`) | It is never refused, and is answered once the older batches are. The other five cases are unchanged. |

`SurgeScenariosTest` gives a simulated node a processor that reading and logging both take. `BinaryTest` and `LimitsTest` have the senders that stall, and `SenderTest` the held client.

## Together with four copies and five voters

Commit d8a60954 against 0.3.0, in turn on an idle AMD EPYC with 32 cores, each with its own client and its defaults. Five nodes had two cores each, and there were 6,000 sources. Every answer of the runs that ended was right, and none was partial.

| | 0.3.0 | d8a60954 |
|---|---|---|
| 3 M events/s for 30 s, after 20 s of warm-up: CPU-seconds a million events | 0.83, 0.83, 0.86 | 0.97, 0.90, 0.89 |
| The same: the worst result, s | 0.28, 0.22, 0.28 | 0.35, 0.26, 0.32 |
| The same load, and a crash of all from which one never returns: the worst result, s | not run; it waits for an operator | 29.5, 30.5, 26.1 |
| 12 M events/s, five windows, one pause and one power cut: the worst result, s | over the 150 s of a run, on a busy host; 10.3; 5.9 | 4.6, 8.0, 10.4 |
| The same: most redated in a window | no figure; 4.6%; 0.04% | 0.006%, 0.07%, 0.66% |

**The gain that credit showed by itself at 12 M events/s is not seen here.** Its worst results were 2.5 to 5.0 s with three copies and its first client. The steady load also costs about 9% more CPU than 0.3.0.
We did not trace either. The fourth copy, the two further voters and the client's longer timeout while it is held are the differences to try one at a time.

## The finer rules in 0.6

Where clients are led to the group's owner, the other nodes begin with twice a group's limit of credit between them, so that forty of them cannot overfill its inbox. A former owner keeps its limit while senders use it, and any node at which they gather earns more by prompt answers.

No source gets more once it holds half of the limit, and a request that stalls for 100 ms loses its credit. A refused batch keeps its credit for a while, so that a flood of bad batches costs little.

With form 6, the gaps between the notices to a held client grow with the wait, up to 2 s, and each receipt announces the next. That stops if the group itself is silent, since another node may reach it.

A trace export has no single source to peek at, so it waits unparsed in a buffer. Spans cost far more than other events, so a group saves them in rounds, between its other work.

A node doubles the interval that it asks of clients, up to 2 s, while its processors are over 40% busy and a fifth of their time goes to anything but its own code, or while a thread of its port is 70% busy.
It halves the interval once that load has fallen by two fifths. It asks nothing at under 800 batches a second for each of those threads, and asks for 4 s at over 4,000. Meanwhile its groups save every 100 ms, and not every 50.

A client that is asked stays quiet for up to a second after a window's end. Towards the next end it returns to its own interval, so that the result waits for a small batch.
