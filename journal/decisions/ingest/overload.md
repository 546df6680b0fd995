# When processors run short

Status: partly overturned. Long queues looked like failure, and empty nodes like fit ones. Now backlogs stay with the senders. Later: Overload [no longer moves logs](../failover/one-detector.md).

## The problem

[Overload spread](../failover/slow-machines.md) among 40 machines, a crash of all nodes took half a minute to mend, and
[a slow node](../results/late-parts.md) kept taking its logs back. All three can be had on one machine, with each of five
nodes pinned to one core (`scripts/overload`). From cold at the reference load, every window was partial, with 51 takeovers
in a minute. Yet once warm, such a node needs little over half its core. The logs showed a circle:

1. A group let in 16 MB, which a cold node took 4 to 12 s to work off. Its seal waited behind that, and it called itself stuck.
2. A node that had just lost all its logs had no slow appends, so after ten seconds it counted as fit. It then took
   **ten logs in half a second**, from four owners. The others were now empty, and did the same to it.
3. Meanwhile clients went on sending ten batches a second, and most of a node's work is per batch.

## The rules

**Clients send fewer batches while receipts are slow** (`Rhythm`). Once a batch has waited 200 ms, they cut the next only after half
that wait, but always at the turn of a window. An event is thus cheaper just when it must be. In an
outage of over 3 s they offer a new node one old batch, not 16.

**A group admits half a second of its own work** (`Inbox`), judged by how long its last answers took, and
refuses the rest. The backlog stays with the senders, so seals are on time and appends prompt. The price is that more events may
be redated: they used to wait before the seal, and now wait behind it. A replay does not count as slowness, so a takeover still gets its 16 MB.

**Room is measured, not inferred from prompt appends** (`Room`). A machine is full at 80%, leaving out time that a
hypervisor stole. A group that has refused for 3 s goes to a standby with room, and to no other. A full
machine waits 3 s before it replays for a late part. While several owners struggle, it takes one log in 3 s. Silence is judged as before.

**A node that lost a log must show its speed** (`Probation`). It spins for 40 ms of CPU every 3 s, and must get 30% of a processor three times in a row. A node that
fails also lets the results log go. Where all machines are full the trial is waived, and it lapses after ten minutes.

**Handicaps are planned all at once** (`Handicaps`), from each machine's load for a unit of weight, 0.7 s before a window's end.
They used to move one log a pair every 20 s. A move must leave the taker ten points less busy than the giver was, by an
estimate that errs on the high side, so it never looks better undone. In the simulation, machines that differ threefold are even within 26 s, and stay so.

The rehearsal also ends when real events come. It had gone on for 25 to 33 s after a crash, on a tenth of the CPU.
None of these rules bears on safety: they choose when to claim a log and when to answer 429.

## The results

Before is `644caa0` and after is `78a2c3e`. They ran in turn, three times, on an otherwise idle machine with 32 virtual cores, three
kinds of run side by side. Every window was checked; none was wrong, and no event went without a receipt.

| One core a node | | Before | After |
|---|---|---|---|
| Cold, 2 M/s, 4,000 sources | Partial results | 4, 0, 0 | 0, 0, 0 |
| | Slowest result, s | 13.0, 2.4, 1.5 | 2.5, 1.9, 2.3 |
| | Takeovers | 35, 0, 0 | 0, 0, 0 |
| All crash, 1.2 M/s, 2,000 sources | Partial results | 6, 4, 3 | 2, 2, 2 |
| | From the crash to a complete result, s | over 60, 50, 39 | 29, 30, 28 |
| | Takeovers | 36, 24, 18 | 1, 0, 0 |
| | Redated | 28, 27, 23% | 21, 26, 20% |
| One node ten times slower, that load | Logs that it took back | 1, 3, 6 | 0, 0, 0 |
| | Slowest result from then on, s | 1.9, 1.4, 1.4 | 1.5, 1.4, 1.5 |

A cold start that did not tip over was a little quicker before. On the same machine, with the reference load on ten cores and `6b55555`
as after, ordinary failures cost what they did:

| | Before | After |
|---|--:|--:|
| Ten kills: median, worst, s | 1.9, 2.9 | 1.9, 2.5 |
| 17 and 18 pauses | 1.9, 5.4 | 2.0, 2.5 |
| Server cores when healthy | 4.0 to 4.4 | 4.3 to 4.4 |

The load generator was short of CPU there, most of all in the run with 4.0 cores and 5.4 s.

These are single runs on a shared machine, whose speed changed from one to the next. Those marked * had earlier forms of the rules. All answers were right.

| | Before | After |
|---|---|---|
| Cold, the reference load | 6 of 6 partial, 51 takeovers | all complete within 1.4 s* and 2.2 s; no takeover |
| All crash at 2 M/s | 5 partial, 32 takeovers | 2*, 3*, 3* and 3 partial; 0, 0, 5 and 5 takeovers |
| One node slow at 2 M/s | results in 2.9 and 7.1 s; 6 logs taken back | the publisher's node: 1.6 s, and none* |
| 4 M/s on ½, ½, 1, 1 and 2 cores | one partial, then up to 5.4 s; 15 takeovers | within 1.7 s, none redated; one takeover and 6 moves* |
| 8 M/s, far too much | all partial; 76 M events dropped by clients | all complete within 3.6 s; 89 M dropped, half the rest redated |

The last row is the bargain: results stay fresh and whole, and what cannot be saved in time is late or dropped at its source.
I did not measure the first three rules one by one.

## What went wrong

- **Reluctance at first applied to every stuck owner.** On busy cores, a node behind a slow link then lost one log every 3 s, and
  `./magpie torture --seed 7` failed with a result after 12.3 s. One owner in trouble is no general overload, so it is now relieved at once. That seed then gave
  2.4 and 3.0 s on saturated cores, beside 3.5 s for the old code.
- **The JVM's figure for the machine's load** ignores pinning, so a node with two idle cores looked as full as its neighbours, and got no log.
- **One speed trial was not enough.** A slow node got through one, perhaps by that wrong figure, and took three logs. It also took a log after its penalty had begun, since
  its replay for an earlier offer had taken that long. Fitness is now checked again.
- **Nodes on one machine gave each other handicaps,** because after a failure they own unequal shares and are equally busy.
- **One stuck batch slowed a client's batches for good.** Only those that nothing has overtaken now count.
- I expected to need priorities for seals and folds. With a short queue there was nothing to overtake.

## What is left

- After a crash of all, the first two results are still partial. On one core a replay takes up to 12 s, and a new publisher waits 8.
  The voters' leader also steps down once or twice, taking its own want of CPU for a poor link.
- On saturated cores, a link of 4 Mbit/s that just carries a node's appends can keep its logs there for ten seconds. In three runs of
  `torture --faults slow-link`, the slowest results took 2.9, 7.8 and 8.9 s; with the old code and other seeds, 2.0, 2.3 and 3.8 s. With seed 1950173734,
  the old code took 11.0 s. Letting full machines step in at once for a lone late part gave 5.1 s and, with that seed, a failed run at 13.0 s, so it was left out.
- A 429 is not fair: a sender that was refused pauses longest, and some waited 20 s while most waited under one.
- At spread 1, one group's 429 still makes a client send the whole batch again.
- The rehearsal still does not read or replay a log.
