# How the client leaves a node

Status: partly overturned. After 600 ms without a receipt, and only once another has greeted. Later: It now also [sends less under overload](../ingest/overload.md), and [waits only 400 ms](../failover/one-detector.md#the-client).

## The problem

When a machine dies at a window's close, a standby owns its shards about a second later and then
allows 500 ms of grace. Events that arrive after that are redated, and a fast result that lacks a
third of its events is no result. A killed process resets its connections, but a paused, powerless
or cut-off machine says nothing, and TCP takes minutes to notice. So the client must give up on
silence in well under a second.

The opposite danger is as real. 6,000 clients that give up quickly on a cluster that is merely slow
send everything again, which makes it slower.

## The design

- **Leave after 600 ms without a receipt** while batches are out. Silence and a run of 503s count
  alike. A 429 does not count, since that node works.
- **The timeout adapts**: 1.5 times the mean delay plus four deviations, if that is more than 600 ms.
  It doubles at each move that brings no receipt, three times at most.
- **Make before break.** A new connection is used only once its node has greeted, and the old one is
  read until the new one gives a receipt. A hint to a dead node so costs nothing. Hints and failures
  share this one path, and both send all unsettled batches again; the shards drop the duplicates.
- **A node that failed is shunned** for 4 s, doubling to 64 s, because other nodes go on naming it as
  the owner until the takeover. Hints are followed at most once in 2 s.
- **Receipts pay for retries.** While batches are refused, one is tried in each pause. Each receipt
  releases four more, or two after a 429. New batches still go out after a 503, as their shards may
  be well, and not after a 429.
- **The pause is a sixth of the trouble's age**, from 40 ms to 2 s, with jitter.
- **The client's own stalls are excused.** A timer that fires late moves the deadline by as much.

## What the alternatives gave

One client in simulated time (`SimulatedHost`, as in `SenderTest`), with one rule changed in each
row. *Takeover*: the client's node dies or pauses, and the others answer 503 for 0.7 to 1.3 s; 1,000
seeds, a third with an 80 ms round trip. The figure is the longest time from the new owner's start
until it holds every earlier event. *Outage*: all nodes answer 503 for a minute, in which 600
batches are due. *Slow*: every receipt takes 3 s, and 50 batches are sent 4 s apart.

| | Takeover, busy source | Takeover, quiet source | Outage: batches sent | Slow: moves, receipts |
|---|---|---|---|---|
| As built | 330 ms | 353 ms | 894 | 2, 50 |
| Every waiting batch retried in each pause | 271 ms | not run | 16,576 | 2, 50 |
| A fixed timeout of 600 ms | 330 ms | not run | 2,251 | 331, **none** |
| A pause as long as the trouble's age, much like doubling | 330 ms | **1,235 ms**; 123 seeds miss the grace | 868 | 2, 50 |

Retrying everything wins 60 ms for 18 times the traffic. A fixed timeout never sees a receipt from
a slow cluster.

Pings were considered and not built. They would tell a dead node from one that waits for a dead
owner, and so save a pointless move when a batch spans many owners. But a node that is cut off from
its peers answers pings too, so the rule about receipts would be needed anyway.

## Wrong guesses

**That the back-off decides how soon a new owner is reached.** For a busy source it does not: each
new batch is a probe, and its receipt releases the others. The difference showed only with a source
that fell quiet at the fault.

**That one pause would do for 503 and 429.** In the first run at the reference load, on a machine with
a load average of 160 on 32 cores, the clients made 1.66 million retries, and some batches were
still unsettled a minute after their window. A later run showed the nodes answering 429. Any
receipt reset a client's pause to 40 ms, which suits a takeover and not a full queue. After a 429
the pause now starts at 400 ms and grows three times as fast. That starved machine
could not be reproduced, so the change was measured against a stand-in: the real listener before a
queue of a million events, which drains at 4 M/s and stalls once for five seconds. One run each, at
the reference load:

| After a 429 | Retries | Most offered | Saved while catching up | Slowest receipt |
|---|---|---|---|---|
| 40 ms, four for a receipt | 874,542 | 54.7 M/s | 4.0 M/s | 19.5 s |
| 400 ms, two for a receipt | 245,408 | 17.7 M/s | 4.0 M/s | 19.4 s |

Both keep the queue full, and the second wastes far less. It still offers four times what can be
saved for a moment; a node that told each client how much to send would do better.

## A refused region

A refusal covers a whole batch, so one bad region would take its neighbours with it. The client
sends each region of such a batch again under a new sequence. That is safe only after a first
attempt: a batch may be saved, its receipt lost, and its region retired before the retry. A refused
retry therefore counts as unknown.

## On real nodes

Three local nodes at the reference load, on a shared and busy machine, with
`./magpie bench --mode pause --warmup 10s --duration 40s`: four pauses of five seconds, each at a
window's close. None of the 120 million measured events was lost or redated. The slowest receipt
took 2.4 s, and the clients made 28,769 moves and 232,150 retries, beside about 3 million batches.

Killing a node on the same machine, at a load average of 90, went worse. Live owners were taken for
failed, the nodes answered 429 for about a minute, 11% of a 150 s run was redated, and 90,734 events
were dropped, and counted, when buffers of 25 s ran over. Every result was right.

## What the client costs

With 6,000 clients in one process at 3 M events/s, against a server that only acknowledges, sending
and receiving took about 1.45 cores, two thirds of it in the kernel: 24 µs a batch.
Generating and recording took 0.9 cores. The same events from four sources took 0.16 and 0.6.
So the cost follows the number of batches, and `batchInterval` is the lever.

G1's refinement threads took another 0.5 cores, because each batch hung new hash-map nodes on a
long-lived builder. Scanning a short list of regions brought that to 0.35 (two alternating runs
each; other figures on that machine varied by 40%).
