# What the cheaper parts add up to

Status: a measurement. A failure at peak costs about a third of the time. No gain in CPU at the reference load, and [a backlog](backlog-with-idle-cores.md) at five times that.

[The dictionary](../decisions/ingest/dictionary.md), [the cells](../decisions/summaries/gk-from-cells.md), [storage](../decisions/storage/storage-cpu.md) and [the quieter voters](../decisions/voters/quiet-voters.md) each gained by themselves. [Suspects](../decisions/results/suspects.md), the fourth copy and five voters cost something.
These runs have all of it, in turn with 0.3.0 (3c945623). Five nodes had two cores each on one host with one disk, and default settings but for a retention of two minutes. Each steady run measured only two windows, in JVMs that were under a minute old.

## At the reference load (e40d1f34)

| | 0.3.0 | Now |
|---|---|---|
| CPU seconds for a million events | 0.853, 0.752, 0.774 | 0.815, 0.701, 0.820 |
| The later of the two results, s | 0.23, 0.21, 0.22 | 0.30, 0.25, 0.39 |
| Receipts at p99, ms | 79, 75, 73 | 85, 80, 115 |

The host took processor time away from the last run. **There is no gain that we can tell, where the goal is a half, and results are later.** The cores by thread, in the second pair:

| Threads | 0.3.0 | Now |
|---|--:|--:|
| The port and the peers' sockets | 0.60 | 0.62 |
| The JIT compilers | 0.42 | 0.43 |
| Groups | 0.56 | 0.41 |
| Storage, with three copies and now four | 0.41 | 0.35 |
| The control loop | 0.09 | 0.09 |

We worked mostly on groups and storage, which were only two fifths of it. The port is next: it takes about 50 µs for each batch.

## At 15 million events a second (d8f15af2)

| | 0.3.0 | Now |
|---|---|---|
| First pair, on a starved host | timed out | timed out |
| Second pair; the host was short of time for 0.3.0 | 4.15 s, 42% redated, 0.558 CPU-s; senders dropped 38 M events | 4.16 s, 15% redated, 0.267 CPU-s |
| Third pair | 1.41 s, 0.2% redated, 0.336 CPU-s | 3.78 and then 0.39 s, 0.14% redated, 0.307 CPU-s |

**On a quiet host this code had a backlog in both runs, and 0.3.0 had none in its one.** The median receipt took 4.4 and 1.3 s against 55 ms, with over half of the cores idle. That is not traced.
One suspect is the single disk, which by arithmetic takes about 820 MB/s where it took 510. Another is the limit that credit puts on bytes in flight, and a third the cold start.
The one window without a backlog closed in 0.39 s, against 1.4.

## One machine fails at 12 million events a second (3d170982)

These runs measured five windows. A node was paused at the end of the first, and another lost power at the end of the fourth. Every answer was right and complete.

| | 0.3.0: each result, s | Worst share redated | Now: each result, s | Worst share redated |
|---|---|--:|---|--:|
| First pair | **10.25**, 3.96, 3.79, 5.64, 1.35 | 5.1% | **2.73**, 0.62, 0.54, 1.82, 0.55 | 0.020% |
| Second pair | 7.13, 5.48, 1.48, **8.13**, 1.42 | 3.3% | **2.23**, 0.58, 0.55, 1.63, 0.47 | 0.015% |
| Third pair | **10.36**, 5.35, 1.29, 6.51, 0.79 | 1.2% | 2.75, **4.50**, 0.54, 1.41, 0.48 | 0.011% |

The goal of 1 s is missed. The first takeover is still the slower one, and [the traces](../decisions/failover/where-a-takeover-spends-its-time.md) show where its time goes.
The 4.5 s came in the window in which the paused node returned, and are not traced. A window without a fault takes 0.5 s at this rate, so the close still grows with the rate, although the seal of the latencies does not.

## The same at the reference load (cd8efa10)

| The result of each run, s | 0.3.0 | Now |
|---|---|---|
| The publisher is paused, which is the first takeover | 1.70, 1.18, 0.91 | 1.07, 1.05, 1.22 |
| Another node loses power | 0.82, 0.73, 0.89 | 0.67, 0.74, 0.63 |

The goal of 0.7 s is missed, and the first takeover has not become quicker. Its paths are still not warmed up.

## With each byte written once, a shorter port and a cheaper event path

The same five nodes, in turn with 0.3.0. [The backlog at 15 million](backlog-with-idle-cores.md) was the disk and the limit on credit.

| 3 M/s (b4e6e016), four windows after 40 s | Waited for the host, s | CPU-s for a million | Results, s | Receipts at p99, ms |
|---|--:|--:|---|--:|
| 0.3.0 | 756 | 1.197 | 0.93, 0.52, 0.26, 0.22 | 214 |
| Now | 536 | 0.810 | 0.47, 0.25, 0.23, 0.19 | 184 |
| 0.3.0 | 21 | 0.770 | 0.20, 0.22, 0.24, 0.29 | 75 |
| Now | 198 | 0.656 | 0.25, 0.27, 0.29, 0.24 | 89 |
| 0.3.0 | 357 | 0.953 | 0.39, 0.37, 0.21, 0.33 | 108 |
| Now | 13 | 0.504 | 0.18, 0.17, 0.16, 0.17 | 75 |

The two quiet runs give a ratio of 0.65, and the medians 0.69.

| 15 M/s (cde0c247), two windows after 30 s, on a quiet host | CPU-s for a million | Results, s | Receipts at p99, ms |
|---|--:|---|--:|
| 0.3.0, which had a backlog: 38% redated, and 25 M events dropped | 0.547 | 3.94, 4.19 | 27,670 |
| Now | 0.207 | 0.45, 0.60 | 299 |
| 0.3.0 | 0.351 | 1.04, 1.08 | 415 |
| Now | 0.188 | 0.21, 0.42 | 247 |
| 0.3.0 | 0.356 | 1.16, 1.38 | 475 |
| Now | 0.192 | 0.22, 0.24 | 96 |

The ratio is 0.54, where the goal is 0.35.

In the next runs (f3e609e5), one node was paused at the end of the first of five windows, and another lost power at the end of the fourth. Every answer was right and complete.

| Each result, s | 0.3.0 | Now |
|---|---|---|
| 3 M/s | **1.05**, 0.32, 0.24, 1.00, 0.28 | **1.11**, 0.29, 0.24, 0.74, 0.33 |
| | **1.39**, 0.32, 0.24, 1.09, 0.23 | **0.91**, 0.27, 0.23, 0.62, 0.19 |
| | **1.18**, 0.26, 0.20, 1.07, 0.23 | **0.88**, 0.23, 0.21, 0.61, 0.18 |
| 12 M/s | **8.26**, 3.59, 2.62, 6.10, 1.05 | **1.78**, 0.44, 0.32, 1.29, 0.26 |
| | timed out, on a host that was short of time | **3.25**, 0.49, 0.33, 1.35, 0.27 |
| | **9.93**, 3.83, 3.82, 4.29, 1.42 | 1.24, 0.34, 0.40, **1.61**, 0.21 |

Today's code redated at most 0.014% of a window. The goals of 0.7 and 1 s are missed. The 3.25 s came on a quiet host, and are not traced; a takeover now reads its window from the disk, which is one suspect.
