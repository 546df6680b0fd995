# What the fixes of 0.5.0 cost in speed

Status: a measurement. Results come about 0.02 s later, for a few percent more CPU.

Many fixes add work or waiting: a receipt awaits a spare copy, a group keeps a roster of its senders, and nodes answer a roll call. None had been measured under load.

## Method

An idle host with 32 cores of an AMD EPYC ran five nodes with two cores each. `magpie bench --url` had the other cores, sent from 6,000 sources, and checked every answer.
0.4.0 (8b2b0f91) and the new code ran in turn, three times each, each with its own client. No run was left out, and all twelve passed their checks, with no partial result.

## Steady, 3 million events a second

The new code is 4dc4adeb. Four windows were measured, after 40 s of load.

| Run | CPU-s for a million | Server cores | Results, s | Receipts p50, p99, max, ms | Largest redated share |
|---|---|---|---|---|---|
| 0.4.0 | 0.560 | 1.68 | 0.19, 0.18, 0.16, 0.17 | 50, 76, 115 | 0.007% |
| New | 0.598 | 1.79 | 0.20, 0.23, 0.19, 0.19 | 50, 80, 103 | 0 |
| 0.4.0 | 0.544 | 1.63 | 0.19, 0.17, 0.19, 0.17 | 50, 75, 130 | 0.004% |
| New | 0.557 | 1.67 | 0.20, 0.21, 0.18, 0.17 | 50, 77, 165 | 0 |
| 0.4.0 | 0.535 | 1.61 | 0.16, 0.16, 0.17, 0.17 | 50, 75, 133 | 0.002% |
| New | 0.550 | 1.65 | 0.21, 0.19, 0.18, 0.18 | 50, 79, 110 | 0 |

Results come about 0.02 s later, and receipts at p99 about 4 ms later. The new code took 2 to 7% more CPU than the run before it, though its median lies within the range of 0.4.0.

## One machine fails, 12 million events a second

The new code is 6d380794. Six windows were measured, after 30 s of load. A node was paused for 5 s at the first window's end. At the fourth's, another fell silent for 5 s and restarted.

| Run | Results, s | Receipts p50, p99, max, ms | Largest redated share |
|---|---|---|---|
| 0.4.0 | 2.14, 0.24, 0.32, 1.61, 0.20, 0.35 | 59, 537, 2,465 | 0.003% |
| New | 2.02, 0.24, 0.23, 1.28, 0.28, 0.23 | 60, 350, 1,887 | 0 |
| 0.4.0 | 1.70, 0.60, 0.21, 1.19, 0.34, 0.21 | 65, 497, 1,967 | 0.007% |
| New | 2.05, 0.41, 0.60, 1.03, 0.27, 0.25 | 70, 634, 2,015 | 0 |
| 0.4.0 | 1.92, 0.25, 0.26, 1.50, 0.26, 0.21 | 60, 529, 2,179 | 0.004% |
| New | 2.33, 0.24, 0.26, 1.51, 0.22, 0.86 | 60, 493, 2,326 | 0 |

The median of the worst results went from 1.92 to 2.05 s, and the new code has the worst run of all. The ranges overlap, so three runs do not show a difference.

### Again, after the last fixes

The same runs, with 971abb71. All six passed their checks, with no partial result. The manual has these figures.

| Run | Results, s | Receipts p50, p99, max, ms | Largest redated share |
|---|---|---|---|
| 0.4.0 | 2.22, 0.23, 0.24, 1.09, 0.27, 0.26 | 55, 606, 2,318 | 0.008% |
| New | 1.94, 0.37, 0.30, 1.17, 0.28, 0.66 | 60, 393, 2,051 | 0 |
| 0.4.0 | 1.56, 0.23, 0.21, 1.13, 0.28, 0.27 | 60, 375, 1,652 | 0.008% |
| New | 2.33, 0.35, 0.27, 1.39, 0.24, 0.41 | 71, 546, 2,248 | 0 |
| 0.4.0 | 2.42, 0.26, 0.28, 1.22, 0.23, 0.23 | 60, 520, 2,706 | 0.005% |
| New | 1.32, 0.32, 0.25, 1.34, 0.27, 0.36 | 60, 244, 1,270 | 0 |

The worst results again overlap. In all three pairs, the second window and the last came 0.06 to 0.4 s later with the new code. We did not trace that.

## What was not measured

We did not measure each fix by itself, nor a steady load after 4dc4adeb. The host has one disk, so no copy was slower than another, and the wait for a spare copy hardly showed.

The manual compared 0.3.0 with a build shortly before 0.4.0, whose clients did not pack names yet. Packing costs a node about 4% more CPU. That host was not idle, and its sorted figures were:

| | 0.3.0 | Before 0.4.0 |
|---|---|---|
| 3 million: CPU-s for a million | 0.77, 0.95, 1.20 | 0.50, 0.66, 0.81 |
| 3 million: latest result, s | 0.29, 0.39, 0.93 | 0.18, 0.29, 0.47 |
| 3 million: receipts at p99, ms | 75, 108, 214 | 75, 89, 184 |
| 15 million: CPU-s for a million | 0.35, 0.36, 0.55 | 0.19, 0.19, 0.21 |
| 15 million: latest result, s | 1.08, 1.38, 4.19 | 0.24, 0.42, 0.60 |
| 15 million: receipts at p99, ms | 415, 475, 27,670 | 96, 247, 299 |
