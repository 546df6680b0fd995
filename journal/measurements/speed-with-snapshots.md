# Snapshots and staying clients, against 0.5.0

Status: a measurement. The CPU fell by a fifth. A failure cost about twice what it did with standbys that followed all the time; [that was traced and mended later](../decisions/failover/snapshots-that-were-not-there.md).

The method is that of [the last measurement](speed-of-form-6-and-standbys.md): five two-core nodes, 12 M events a second, builds in turn. Every answer was checked and right, and no event was redated.
"Host" is the CPU time, in seconds, for which the machine waited for its host.

## Where the CPU went (6c97b039)

One profile on a quiet machine, in cores of 3.2: counting at the owners 0.47 and again at the standbys 0.48; the port 0.56, of which sending receipts is 0.2; the JIT 0.35; storage 0.45; the standbys' reads 0.14; sampling batches for memory shares 0.11; control 0.1.

## No fault (77b72099, before the new shedding and before clients stayed)

| Run | 0.5.0: cores | Receipts p99, ms | Host | Now: cores | Receipts p99, ms | Host |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 3.14 | 287 | 129 | 2.65 | 108 | 24 |
| 2 | 3.00 | 198 | 0.7 | 2.38 | 98 | 1.3 |
| 3 | 2.81 | 150 | 0.5 | 2.08 | 92 | 3.4 |

The whole machine still used 24% more CPU than with 0.5.0, presumably in the clients.

## Three faults in each run (3e8e33cf)

| Run | 0.5.0: results, s | Receipts p99, ms | Host | Now: results, s | Receipts p99, ms | Host |
|---|---|--:|--:|---|--:|--:|
| 1 | 2.80, 1.56, 2.67 | 1,102 | 0.9 | 1.49, 0.87, 2.00 | 211 | 6 |
| 2 | 1.47, 1.33, 2.75 | 592 | 0.6 | 2.15, 3.49, 5.35 | 3,504 | 1,319 |
| 3 | 3.89, 1.85, 5.64 | 2,093 | 575 | 1.25, 1.11, 2.19 | 309 | 227 |

**This is a regression from 0.67 to 1.00 s, also on a quiet host, and it is not traced.** Three changes are suspects, and none was timed alone at this rate:

- A client [stays with a silent owner](../decisions/ingest/staying-with-a-slow-owner.md) for up to 1.6 s unless it hears of a new one. The third fault's 2.0 and 2.2 s look like that wait. On forty machines, too, logs served after 0.9 s and their windows closed after 2.2.
- A standby now replays two to four seconds from [its snapshot](../decisions/failover/snapshots.md). That cost 0.1 to 0.15 s at a quarter of this rate.
- The new shedding changes who stands by after a restart.

Staying was kept, since [forty machines collapse without it](where-the-time-goes.md).
