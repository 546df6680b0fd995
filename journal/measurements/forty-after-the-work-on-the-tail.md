# Forty machines after the work on the tail

Status: a measurement.

## The question

On one host, twenty nodes with three at half speed now give their results after about a second, and redate nothing. But one host has at most a sixth of the target's load, its nodes own three logs each, and its packets cost next to nothing.
Only forty machines can say whether a node now sheds in time at 150 M/s, whether the new signal stays calm on noisy VMs, and which step is then the longest. The runs take turns with 0.6.0 on the same machines, since hosts differ from hour to hour.

When the first cluster started, the runs on one host had not wholly met their goal: the first result after the hogs began took 1.05 s.

## The runs

Each had 40 servers of four cores, 256 groups, 100,000 sources and 10 million merchants, under `scripts/scaling/machine`. The rate doubled to 150 M/s at 25 to 30 s. A server paused at 100 s, one lost power at 120 s, one ran for 35% of the time from 135 to 155 s, and one paused at 170 s.
The limit is still [0.08 s](where-the-time-goes.md#the-limit).

The first cluster had 41 senders of eight cores. Two of 44 servers and three of 44 senders were unfit, and those and the two next worst servers were left out. The second had 40 senders. Six of its 44 servers were unfit, and two of those had to stay; three of 43 senders were left out.

Runs 1 to 3 had light senders, half of which start as new processes at the doubling. Their answers were not replayed. Run 4 had recorders, which double their own rate. Each pair has one seed, from 7201 on. The new build ran first on the first cluster, and second on the other.

| Run | Build | Results at 10, 20, … 180 s | Most redated after the first window | Cut short | Receipts: typical, slowest 1% |
|---|---|---|--:|--:|---|
| [1](forty-after-the-work-on-the-tail/phases-1-old.txt) | 0.6.0 | 0.97, 0.67, **5.38**, 1.18, 0.75, 1.76, 1.44, 1.46, 1.08, 0.83, 0.54, 0.99, 0.70, 3.81, 0.68, 0.64, 1.08, 0.72 | 0.02% | 1 | 0.07, 0.59 |
| [1](forty-after-the-work-on-the-tail/phases-1-new.txt) | 3eede047 | 0.58, 0.41, 2.48, 0.48, 0.89, 0.58, 0.42, 0.46, 0.64, 0.68, 0.52, 0.74, 0.67, **2.50**, 0.42, 0.97, 0.72, 0.45 | 0.001% | 0 | 0.07, 0.37 |
| [2](forty-after-the-work-on-the-tail/phases-2-old.txt) | 0.6.0 | 6.86, 3.25, 7.81, 11.08, **12.19**, 8.78, 7.76, 2.46, 1.11, 8.85, 7.85, 7.46, 3.90, 5.96, 5.17, 6.37, 1.36, 7.53 | 3.6% | 5 | |
| [2](forty-after-the-work-on-the-tail/phases-2-new.txt) | 8a906efb | 1.00, 0.77, 5.69, 1.47, 2.47, 3.40, 1.06, 0.90, 0.78, 0.94, 5.42, 17.53, 16.69, **18.88**, 12.74, 4.28, 3.68, 1.09 | 0.05% | 0 | 0.10, 4.3 |
| [3](forty-after-the-work-on-the-tail/phases-3-old.txt) | 0.6.0 | 1.18, 0.69, 9.77, **10.91**, 7.88, 4.80, 1.90, 2.79, 1.53, 2.86, 2.86, 1.19, 1.76, 9.73, 8.27, 10.71, 10.86, not within 8 | 0.5% | 3 | |
| [3](forty-after-the-work-on-the-tail/phases-3-new.txt) | 4bd779b5 | 1.06, 1.15, 4.33, **5.57**, 3.18, 4.46, 4.12, 3.01, 3.93, 3.56, 2.16, 3.08, 1.71, 2.89, 4.08, 1.68, 1.44, 1.17 | 0.05% | 0 | 0.11, 1.3 |
| [4](forty-after-the-work-on-the-tail/phases-4-new-replayed.txt) | 4bd779b5 | 2.04, 1.19, 0.85, **3.79**, 0.79, 0.69, 3.29, 3.06, 1.31, 2.61, 0.78, 2.86, 1.29, 1.39, 1.34, 0.86, 0.94, 1.24 | 0.3%, in the second | not counted | 0.11, 0.76 |

All processes were ended 8 s after the last window's end. So receipts are the median of the light senders that had finished by then: 63 to 82 of 80 or 82, and none in the two later runs of 0.6.0. Those that had finished had a receipt for every event. Every result that was read was complete.

**Run 4 passed every check.** The replay had each of 24.7 billion acknowledged events once, in its receipt's window, and all bounds and marks held. Replaying took four minutes.

## The table

Times are seconds after the window's end, for half of the machines, 90% and the last.

| At 150 M/s | Quiet: the doubling | Quiet: a good window | Quiet: a server loses power | Quiet: a server runs 35% | Busy: a good window | Busy: a server loses power | Busy: shedding has spread |
|---|---|---|---|---|---|---|---|
| Run and window | 1, 30 s | 1, 70 s | 1, 120 s | 1, 140 s | 4, 50 s | 4, 120 s | 2, 140 s |
| Closed | 0.54, 0.60, 2.38 | 0.17, 0.22, 0.27 | 0.20, 0.31, 0.63 | 0.30, 0.75, 2.36 | 0.26, 0.35, 0.52 | 0.24, 1.38, 2.48 | 0.36, 8.9, 18.7 |
| Sealed | 0.61, 0.69, 2.40 | 0.22, 0.28, 0.30 | 0.27, 0.34, 0.65 | 0.34, 0.73, 2.37 | 0.32, 0.43, 0.59 | 0.31, 1.42, 2.55 | 0.44, 11.0, 18.7 |
| Summarised | 0.64, 0.79, 2.41 | 0.23, 0.28, 0.30 | 0.27, 0.34, 0.68 | 0.35, 0.76, 2.37 | 0.33, 0.45, 0.59 | 0.33, 1.43, 2.55 | 0.53, 12.9, 18.7 |
| Gathered; merged | 2.43; 2.47 | 0.36; 0.41 | 0.69; 0.72 | 2.46; 2.49 | 0.66; 0.77 | 2.59; 2.74 | 18.8; 18.9 |
| **Shown** | **2.48** | **0.42** | **0.74** | **2.50** | **0.79** | **2.86** | **18.9** |
| The long tail, from 90% to the last part | 1.6 | 0.03 | 0.34 | 1.6 | 0.14 | 1.1 | 5.8 |
| Why the last was last | an heir of a node that shed in mid-close | a full machine | the fault | the fault: it shed after 3 s, and kept three groups | a full machine with 8 groups | an heir with 9 groups | a full machine with 8 groups, and few takers |

| A mean server's four cores, at 150 M/s | Computing | System calls | Sending: tunnels and kernel | On disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Quiet, until 90% have their parts (run 1) | 1.13 | 0.33 | 1.08 | 0.03 | 0.22 | 1.22 |
| Quiet, over whole windows | 0.50 | 0.19 | 0.82 | 0.04 | 0.18 | 2.29 |
| The same for 0.6.0 | 0.47 | 0.18 | 0.78 | 0.04 | 0.22 | 2.32 |
| Busy, until 90% (run 3) | 0.88 | 0.34 | 1.00 | 0.04 | 0.44 | 1.30 |
| Busy, over whole windows | 0.71 | 0.28 | 0.98 | 0.06 | 0.40 | 1.58 |
| The same for 0.6.0 | 0.65 | 0.26 | 0.95 | 0.06 | 0.39 | 1.69 |

A VM can use about 3.3 cores. Idle machines wait for the last ones' parts, or for senders. The new code takes 6 to 9% more for computing than 0.6.0 on the same machines; that was not traced.

## What each change gained

These runs have all changes together. Their own gains were measured on one host, mostly in single runs: [shedding](../decisions/failover/knowing-the-backlog.md), [one log for each heir](../decisions/failover/one-log-for-each-heir.md), [noticing a fault](../decisions/failover/owners-state-their-delays.md), [the JIT](../decisions/operations/pacing-the-jit.md), [the seal](../decisions/results/what-a-seal-waits-for.md) and [readers](../decisions/history/readers-give-way.md).

## What stands in the way

1. **On busy hosts there is too little room to move work into.** The same load left 2.3 cores idle on one cluster and 1.6 on the other, of which 0.7 cannot be used. A move costs its heir and its senders work, and 270 to 324 of them were made. In run 2 [the shedding spread](../bugs/open/shedding-spreads-without-room.md), and its worst result was worse than any of 0.6.0.
2. **Every group waits for the slowest sender.** In run 3, five of the seven windows from 30 to 90 s had all 256 groups waiting for one machine of the senders, whose host took 2.3 to 5.1 of its eight cores. Its last batches were made 1.8 to 3.6 s late. No server can close sooner without redating them.
3. **A slow machine shows after two seconds, and a move takes one more.** Both misses on quiet hosts were moves in or just before a close. [A second group for new batches](../decisions/ingest/a-second-group.md) moves no log, and was quicker in one trial on one host. It would weaken `cut_short` and the counts by source, so it is not in the product.
4. **A good window is five times the limit.** Its first 0.17 to 0.27 s is the burst of last batches, in which sending and system calls take more than computing. The seal now adds 0.05 s, where 0.6.0 on the same machines needed 0.1.
