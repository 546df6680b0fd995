# An outside check of the promises of 0.6

Status: a review. Four runs with 31 faults and 8.4 million events showed no lost or doubled event, no false bound and no changed result, and deliberate changes of 0.6 explain every complaint of the checker.

The tester wrote none of Magpie, and tested commit 184e49b5. The checker is a black-box one that was written for the promises of 0.4.
It runs real nodes, each with its own network namespace and ext4 disk, and records what clients send and get back. It holds each answer against the replay, and the replay against what was sent.
Its judges were not changed. Where they complained, further scripts held the same record against what 0.6 promises instead.

## The runs

Each run had four cores, the default settings, and about five minutes of faults.

| Run | Seed | Cluster | Senders | Sent over HTTP | Events | Windows | Reads |
|---|--:|---|---|---|--:|--:|--:|
| A | 601 | three nodes | all | 32,957 batches, 11,447 exports | 3,607,635 | 43 | 15,404 |
| B | 602 | three nodes with TLS | the three libraries, and honest HTTP senders | 3,995 batches | 2,222,353 | 38 | 12,784 |
| C | 603 | three nodes, founded by 0.5.0 and half upgraded | all | 25,422 batches, 8,542 exports | 2,369,399 | 35 | 13,424 |
| D | 604 | five nodes with four voters | 24 exporters, which also use gRPC | 25,857 exports | 189,402 | 31 | 16,641 |

In C one node stayed on 0.5.0 and one ran 0.6. The third changed its release at each start, so it went back twice.

| Run | Faults, with the seconds from the healing until all was well |
|---|---|
| A | a stuttering node (11), a flood on hung disks (16), no quorum (11), a starved node (7), a burst of equal merchants (7), all killed (36), all paused (47), two killed (72) |
| B | a wiped disk (11), a node that cannot call (2), packet loss (10), all killed (12), mixed faults with a bad disk (14), a full disk (6), all starved (1), 41 s of lost receipts (7), a rolling restart (6) |
| C | the upgrade of two nodes (31), one killed (5), one isolated (8), a power cut of all (55), one paused (12), a wiped disk (13), two killed (65) |
| D | one killed (17), a power cut of all with a bad disk (26), lost receipts (10), a paused last copy (10), a split (13), mixed faults (7), an old disk (7) |

## The verdicts

These are the promises of the project's brief and of [the guarantees](../../docs/guide/guarantees.md). The cases are those of all four runs.

| Promise | Verdict | Cases |
|---|---|---|
| A receipt takes two machines. | kept | 235 batches and power cuts |
| A saved event is never lost. | kept | 52,545 batches, and every acknowledged span with a merchant, but see C under nested spans |
| An event counts once, in the window that its receipt names. | kept | the same batches; no span is saved twice |
| Each shard enters a result once, or is listed as missing. | kept | 146 complete results and one partial |
| Every count and percentile lies within its bounds. | kept | 13,633 counts and 5,280 percentiles of windows, and those of ranges and queries |
| A result never changes, is the same on every node, and comes in order. | kept | 39,252 sightings of 147 windows |
| A result is complete, or says what it lacks. | kept | In B, the four windows that lacked over 3% were marked, and no window in a healthy cluster was marked while the senders ran. |
| No answer is stale. | kept | 36,365 reads |
| Magpie resumes by itself. | kept | 31 faults, each within 72 s; no node exited |
| With one fault, a result comes within 6 s. | kept without spans (1.3 s at most, in B) | With spans it took up to 9.3 s in A. See the remarks. |

## What the checker called broken

| Promise of 0.4 | Runs (complaints) | What the record shows |
|---|---|---|
| Nested server spans count once, over HTTP and gRPC. | A (31,168), C (10,077), D (88,999) | **Spans are judged alone.** In A and D each span with a merchant is saved exactly once, in all 180,613 requests. In C no span is saved twice, and each of 37,402 requests counts at least once. |
| Intervals of counts are narrow. | A (191), C (54), D (4,382) | **Doubtful spans widen them.** The excess is never more than that merchant's spans. In the 6,025 listed counts of C and D, `lower` also holds without the inner spans that are known as doubtful. |
| Intervals of percentiles are narrow. | A (3,509), C (2,653), D (2,861) | **Likewise.** Each is in a region with nested spans, or in `all_regions`. Each interval contains the true value. |
| A range's answer is always the same. | A (146), C (171), D (199) | **Late events.** In A and D only `late_events`, `late_events_exact` and a merchant's `upper` differ. In C only the new fields do, which 0.5.0 lacks. |
| A range marks just the windows that their results mark. | A (73) | **Late events.** Each added mark is on a window with over 1% of late events. No range drops a mark. |
| A window that is cut short repeats the changes before it. | B (2) | **Changes begin in marked windows.** The one that began was a planted incident, with 295 failures in 13,117 events where 0.26% are usual. |
| The metrics withdraw a result within 32 s after the next window's end. | A (5) | **The grace for spans.** The 30 s count from the end of the grace, which is now 6 s. The gauges were those of the latest result. |

The new promises about late events held too. `late_events` was never above the truth, and never below what was published in 2,667 answers that called it exact.
A merchant's `upper` covered its late events in all 2,090 points of A, B and D. It does not in C, since late events begin only when the upgrade is finalized.
In D `late_events_exact` turned false just for the ranges up to the one partial window, as documented.

## Remarks

- The guarantees say that a result comes "within 6 s of its window's end with the default grace". With spans and all defaults, no result can: they took 6.1 s without a fault. The sentence should name `otlp.grace`.
- After an outage of most nodes, results stayed about 32 s late for several windows in A and C, though other programs left the cores alone. That is why recovery took up to 72 s, and 12 s after a crash of all in B.
  A and C have a sender whose events are always up to 30 s old, and the closing rule waits for late events for up to five times an outage. That fits, but no run left out only that sender.
- In C, 1,411 requests had a merchant on two nested spans of one export, and counted once, with the inner span's latency. 0.5.0 alone took the outer span, and 0.6 takes both. Probably an owner on 0.5.0 pairs what a new node sends it. It was [traced and fixed](../bugs/0.6/spans/upgrade-keeps-inner-span.md) later.
- In D every window with events was marked, also the three before the first fault, which lacked nothing. The cluster had just started, and these exporters repeat exports on purpose, and either may count as a fault. So the run does not show that a healthy cluster leaves exporters' windows unmarked.
- When a node on 0.5.0 started with a wiped disk, a new node logged once that it refuses it, "because this one runs Magpie 0.6.0, which speaks only formats 10 to 11". The node served requests two seconds later.

## The newcomer's test

The tester had only `CONTRIBUTING.md`, and had opened no source file.

| Question | Files opened | What misled |
|---|---|---|
| Where is a batch deduplicated? | One, `Sessions.assignmentOf`. A search for its callers gave `BatchSaver`. | Nothing in the map. The method's name and comment speak of dating, and not of duplicates. |
| Where does a window close? | One, `ClosingRule`, whose comment has the rule. `WindowJudge` was a second, to see who asks it. | The map names neither `WindowJudge` nor `TroubleWatch`, which drive the rule. |
| Where would a new label go? | Three: `Event`, `Columns` and `WindowRecorder`. Every class that the map names exists. | "Four places" is too few. It leaves out the result's fields, replays and queries, the Python and Node clients, and the Kafka bridge. `extending.md` has steps for a summary type, but none for a field of an event. |

## Not reached

- Finalizing an upgrade under load. It was planned for C, and the time ran out before it.
- A 400 for a region, which now withdraws its batch. `dated=event`. `copies = 3` on four machines. Zones.
- Wrong clocks, resumed snapshots, changes of voters, drains, backups, and the Kafka bridge.
- The expiry of sessions, spans and results, since no run was long enough.
- Exporters with TLS, and loads above about 8,000 events a second, but for bursts.
- The checker's self-test was not run, and the further scripts were not tested with planted errors. Each run was made once.
