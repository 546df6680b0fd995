# A restart of all, traced again

Status: a measurement. The worst result takes 9.3 to 11.9 s, against 12.1 to 13.0 in 0.6.0. The goal of 7 s is missed, and even C1 alone took 9.7 s.

## The trace

Five nodes of two cores took 3 M events a second from 6,000 sources, on a quiet EPYC. They were killed, and started 5 s later as a window ended. They had [a paced JIT](../operations/pacing-the-jit.md), and [began no trial of a list](../ingest/first-lists.md).
This run, under `load` and with its steps logged, took 11.9 s. One with checked answers took 11.2 s, and redated nothing.
Later, in turn with 0.6.0 and with the release's other changes, it took 9.3 and 11.4 s against 13.0 on a quiet host. On a busy one it took 16.0 s against 13.6 and 30.7.

| Until, s | What happens | Cores in use, of ten | Compilers | Sockets | With C1 alone, until |
|--:|---|--:|--:|--:|--:|
| 3.3 | The JVMs start, and the voters elect a leader | 7.7 to 9.2 | 1.3 to 3.6 | up to 1.5 | 2.2 |
| 4.6 | The last node joins | 6.8 to 8.5 | 3.3 to 4.0 | 0.6 | 3.7 |
| 6.3 | The last group has replayed its log | 8.2 | 2.7 | 0.4 | 5.0 |
| 7.2 | The senders are accepted and greeted | 7.5 | 2.3 | 1.9 | |
| 11.4 | Their backlog of about 35 M events is saved, and the last group closes | 9.3 to 9.6 | 2.1 to 2.5 | 2.6 | |
| 11.9 | The first fold, in cold code | | | | 9.7 |

The last batches that four of six sampled groups waited for had been made at 7.1 to 7.2 s. So they waited four seconds for the nodes, and not for a sender's pause.

## What was tried

| | Seen | Verdict |
|---|---|---|
| No trial of a list by a new owner | It had taken 45% of the groups' threads | Kept. |
| The warm-up goes on until the node has joined, if it has a second processor | Not measured alone. In the run above the election left fewer cores idle, and the groups served no sooner than in other runs | Kept, since it also runs a close before the first real one. Its gain is unproven. |
| C2 at nice 10 | No result within 12 s | No. |
| [After an outage of all, a client asks for its owner before it sends](ask-after-an-outage.patch) | Five one-core nodes at 1.2 M/s, one run each: 5.7 s from serving to the result, against 5.4 without it | No. It saves forwarding, and puts thousands of further connections before the result. |

## What stands in the way

- **No group can serve before about 4.2 s.** A voter starts after a second, and one that starts cold listens for later voters for 2.5 s. That wait protects data, and was left alone. The fence and the replay follow it.
- **The backlog is more than the window.** A client that could not send gathers its events in a few large batches, and the watermark comes behind them. By our reading, the result therefore waits for most of 12 s of events, and not for 5.
- **It is saved by cold code on full cores.** Warm, it would take about 6 CPU-seconds. It gets about 37, of which the compilers take 10 and the sockets 10.

So 7 s would need the backlog and the close within two seconds of serving, where C1 alone takes 4.7. These were not tried:

- Keep even the hot loops from C2 until the first result. By the last column, that was worth about two seconds.
- Put off the check of the stored copies, which takes 0.2 to 0.3 of a core on each node during the replay. It would lengthen the time in which no copy is known to be whole.
- Accept the waiting connections during the election, and hold only their greetings.
