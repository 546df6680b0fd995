# What the extra work is near the limit

Status: an early measurement of 0.6.0, from an outside study. Its patches, in [near-the-limit](near-the-limit), are throw-away proofs.

**Cold code is the cliff.** Warm nodes bear overload, and cold ones lose most of their capacity. This is Magpie 0.6.0 (2f110f7e).

## At full size

Five nodes had one core each, with 6,000 sources, under an outside benchmark that starts them cold or warm and offers a fixed rate. Each line is one run. "Host" is the CPU time, in seconds, for which the machine waited for its host.

| Case | Host | Saved, M/s | The worst result, s | The most of a window redated | Under a second from |
|---|--:|---|--:|--:|---|
| Warm, 16 M/s | 1 | all | 1.5, at the step | 3% | the second result |
| Warm, 22 M/s† | 10 | 20 to 23 | 9.6, and then 4 | 38% | not in the run |
| Warm, 12 M/s; an owner runs 40% of the time | 1 | all | 1.9 | 0 | the next result |
| Cold, 12 M/s | 0 | 11, and then all | 5.9 | 22% | the third |
| The same | 0 | 7, and then 14 to 16 | 11.8 | 49% | the fifth |
| The same | 166 | 6 to 14 | 3.9 | 97% | not in the run |
| The same | 345 | 7.9 in the fifth window | 14.8 | 96% | not in the run |
| The same† | 691 | 3.2 to 5.4 | 62 | | not in the run |
| Cold, with C1 alone | 0 | all | 3.6 | 6% | the third |
| The same | 0 | all | 4.7 | 14% | the second |
| The same | 215 | 8 to 10.5 | 30 | 51% | not in the run |

Three of the cold runs were in turn with the three of C1. † Not checked: the first ran out of time, and had the flaw of part A, and the second's load fell 3.6 s behind. The other runs' answers were right.
So C1 alone about halves the delay on a quiet host, in two runs each, and does not remove it. Once warm it takes 2.5 cores, against 2.0.

The rest of this page was scaled to eight cores of a busy host.

## A. One reader can fill a node

After a fault, `compute` seemed to stay high. That was the benchmark, which is now mended. It warmed with `load`, whose seed is 1, and then ran `bench` with a new seed. The seed draws the regions' latencies (`Traffic.java:69`), so the learnt limits no longer fit, and results name suspects. `bench` then reads each such window back (`Bench.java:206`), through the first node's compute thread (`Replays.java:86`). That took 0.25 of 0.33 cores. That node reached 99% and shed logs.

Four one-core nodes took 5 M/s without a fault. The seeds took turns on one cluster, warmed with seed 1:

| Seed | Read back | `compute`, cores | Results, s |
|---|---|---|---|
| 2 | yes | 0.32–0.38 | 1.6, 1.5, 0.9, 1.2, 1.4 |
| 1 | no | 0.09–0.11 | 2.3, 0.4, 0.4 |
| 3 | yes | 0.22–0.35 | 0.6, 4.0, 3.2 |
| 1 | no | 0.08–0.11 | 0.7, 0.3, 0.3 |

A new seed also changes the merchants: `groups` took about twice its usual time for two windows. In five runs with a slowed owner and no change of seed, `compute` stayed at or below 0.21 from the fault on.

## B. Cold code is dear, and a backlog hardly

One cold start of four nodes at 9 M/s, in ns for each saved event:

| | `io` | `groups` | C2 |
|---|--:|--:|--:|
| First window, backlog | 133 | 158 | 170 |
| Fourth, backlog, 12.4 M/s | 46 | 61 | 64 |
| Sixth, no backlog | 40 | 49 | 26 |

On full cold nodes the compilers take 27–35% of the CPU. Slow code that profiles for C2 probably takes more, which I did not separate. Smaller causes, as shares of the nodes' CPU:

1. Forwarding and other messages between nodes, 2–5%, and connections, 1–2%. A client starts at any node and soon doubts it (`Patience.java:39`). A stalled group sends no notices (`BinarySession.java:422`). Clients kept two connections each.
2. Trials for a list, 1–3%, and spelt names, 1–3%. A first list samples for up to a window (`ListTrial.java:79`).
3. Receipts list redated events one by one, 0.5–3% (`Ingest.java:595`, `Reply.java:248`).
4. Every waiting request is copied each 50 ms, 1–2% (`Credits.java:451`).

The table has millions of events confirmed to clients in the first 40 s.

- **In turn:** three one-core nodes, 9 M/s, 4,500 sources. The unchanged build gave **48 and 170**, so the host's noise hides any gain there.
- **Side by side:** both builds at once, each with three nodes on two cores, 3 M/s (120 offered) and 1,500 sources. The unchanged build gave 20 to 23 in the first three pairs.

| Change | In turn | Side by side, unchanged → changed | Its cause's share |
|---|--:|---|---|
| **`-XX:TieredStopAtLevel=1`** | | **23 → 118; 25† → 118** | 27% → 6% |
| `receipts-in-one-piece` | 83 | 22 → 32 | 0.7–2.6% → 0.2–0.3% |
| `review-the-head` | 204 | 20 → 24 | 1.0–1.9% → 0.2–0.3% |
| `first-list-sooner` | 48 | | unclear |
| `ask-before-sending` | 128 | 31 → 27 (3,000 sources) | unclear |
| `patient-at-first` | 67 | | unchanged |
| Those five together | | 22 → 27 (3,000 sources) | |
| `never-leave`, only a bound | | 65 → 63 (two uneven nodes, 3.5 M/s, 3,000 sources) | `io` 0.36 → 0.26 cores |

† In 35 s, since these nodes were ready late.

**Only the compiler's option has a proven gain in throughput.** It is no default: in one warm window at 9 M/s, `groups` took 0.76 cores with it, against 0.47.

## C. The voters' leader

`leader-owns-logs.patch` changes `Placement.java:26`. In one run each, at 4 M/s with C1 alone, the busiest node went from 0.33 to 0.30 cores, and all five from 1.28 to 1.45. Sixteen groups still leave one node four. No gain is shown, and failover was not timed.

## The compilers after two minutes

On four nodes C2 had fallen to 0.15 cores by then. After a new seed, with its replays, it took 0.4–0.5, and about 0.1 two minutes later. So the harness may explain part; no control separates that from age.

## What failed

- I first blamed hedges and standbys' replays for A. They occur, but are brief.
- No patch to the client cured B.
- Several patches ran only once. The load's own cores were nearly full in the first window of cold runs.
- B and C ran under `load`, so no answers were checked. No patch has been through the tests.

## Next, in order

1. Find a way to postpone profiling and C2 while a node has a backlog, or warm the batches' path before it serves.
2. Spread or ration replays, since one reader can fill a node.
3. Take `receipts-in-one-piece` and `review-the-head`, for a percent or two each. The latter checks deadlines only once a second.
