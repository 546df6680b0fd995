# One host after the work on the tail

Status: a measurement. One of the goals on one host is met.

Five nodes took checked load from 6,000 sources on an EPYC with 32 cores that ran nothing else. 0.6.0 and the new build took turns, and these are all the runs, in order. A number in brackets is the time, in seconds, for which the machine's processors waited for their host, if that was over 10.
Each benchmark took the newest commit, since one follows another. No run was repeated or dropped.

| Benchmark | Commit | 0.6.0 | New |
|---|---|---|---|
| 12 M/s, no fault: CPU-s a million | f4bb732f | 0.191 (13), 0.181, 0.175 | 0.197, 0.204, 0.190 |
| 12 M/s on cold one-core nodes: the worst result after the first, s | b1f75c99 | 17.9, 5.0, 9.1 (88) | 1.8, 4.0, 5.6 |
| The first result, s | | 16.1, 7.7, 4.2 | 2.6, 2.6, 5.9 |
| The most redated | | 79, 52, 44% | 3, 21, 30% |
| 3 M/s, all restart: the worst result, s | 9c45146e | 30.7 (301), 13.6 (111), 13.0 | 16.0 (328), 9.3, 11.4 |
| 22 M/s, one fails: the worst result, s | 8a906efb | 2.67 (112), 2.14 (133), 1.62 | 4.65 (48), 1.57, 1.49 |
| 12 M/s, one fails: the worst result, s | a6ba44b4 | 2.01 (195), 0.62, 0.72 | 0.56 (45), 0.61, 0.58 |

The last two had two faults in each run. The benchmark of twenty nodes failed at its start with both builds, since `scripts/tail` did not take a relative checkout. So only [single runs](../decisions/failover/knowing-the-backlog.md#results) of it are recorded here.

## What stands in the way

- **The CPU is 9% higher at the median.** Probably [the paced JIT](../decisions/operations/pacing-the-jit.md) had moved work into the second minute, when it is measured. Two later changes were meant to undo that. But [forty machines](forty-after-the-work-on-the-tail.md#the-table) also computed 6 to 9% more, with them and without.
- **A cold node** has never run its port, credit, log or storage [when the load comes](../decisions/operations/pacing-the-jit.md#what-stands-in-the-way). The compilers still take a quarter of the first window's CPU.
- **After a restart of all,** [no group serves before 4.2 s](../decisions/failover/restart-of-all-again.md#what-stands-in-the-way), and cold code then saves 12 s of events.
- **At 22 M/s** the publisher's pause took 1.14 to 1.62 s, and the loss of power only 0.50 to 0.86. The window after that took 0.92, 1.57 and 4.65 s, while the node was starting again. 0.6.0 had 1.62 s there in its quiet run. That was not traced.
