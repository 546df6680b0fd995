# Form 6 and standbys that follow, against 0.5.0

Status: a measurement. A failure costs a quarter of the time that it did. The CPU is unchanged, where it should have halved.

Five nodes had two cores each on an otherwise idle 32-core machine, with 12 M events a second from 6,000 sources. The builds ran in turn, each with its own client, and every answer was checked and right. No event was redated.
"Host" is the CPU time, in seconds, for which the machine waited for its host.

## Three faults in each run (6c67d6cf)

| Run | 0.5.0: results, s | Receipts p99, ms | Host | Now: results, s | Receipts p99, ms | Host |
|---|---|--:|--:|---|--:|--:|
| 1 | 2.74, 1.67, 2.50 | 825 | 0.9 | 0.63, 0.67, 0.51 | 154 | 0.8 |
| 2 | 1.50, 1.71, 2.72 | 577 | 34 | 0.98, 0.68, 1.00 | 190 | 83 |
| 3 | 1.48, 1.32, 2.32 | 915 | 8.5 | 0.70, 0.59, 0.55 | 140 | 0.8 |

## No fault (160ab00b)

| Run | 0.5.0: cores | Receipts p99, ms | Now: cores | Receipts p99, ms |
|---|--:|--:|--:|--:|
| 1 | 3.21 | 177 | 2.95 | 101 |
| 2 | 2.81 | 193 | 2.90 | 93 |
| 3 | 2.78 | 313 | 2.91 | 93 |

That is 243 ns an event, although checking and saving one fell from 91 to 43 ns on a thread of its own, and a standby adds 32. **We do not know where the rest goes.**
The one profile of this load met a cluster that other work had pushed behind, so it must be taken again on a quiet machine, before anything else is tried.
The whole machine used 28% more CPU than with 0.5.0, so the clients' encoding against lists costs more than the servers saved.

Standbys have read from memory since that build, and clients make their lists more cheaply.

## One slow machine (28bdb33a)

Five nodes had one core each, with 5 M events a second from 3,000 sources. One owner ran for only 0.35 of each 100 ms. The goal is 1.5 s for the first window, and 1 s after it. One run of three met it.

| Run | 0.5.0: results, s | Most redated | Host | Now: results, s | Most redated | Host |
|---|---|--:|--:|---|--:|--:|
| 1 | 3.72, 0.58, 0.62, 0.71, 0.48 | 0 | 55 | 9.90, 6.08, 0.60, 0.46, 0.92 | 8.9% | 99 |
| 2 | 3.97, 6.55, 4.73, 12.33, 7.64 | 9.2% | 4.1 | 0.56, 0.51, 0.78, 0.46, 0.72 | 0 | 28 |
| 3 | 5.40, 7.62, 7.05, 5.35, 8.97 | 15% | 24 | 2.06, 0.63, 0.58, 0.57, 0.63 | 0 | 1.2 |

The 9.9 s is not traced.

## A stall that seemed longer than it was

After these runs, a scenario in which the publisher stalls for 1.1 s in a long backlog began to fail, since an unrelated change had shifted its random draws. One heartbeat came late, and a standby counted that silence as more of the stall.
A standby now awaits one more heartbeat if the result is long overdue anyway. That is a rule beside the detector, and not a better detector. It was tried with CI's seeds only.
