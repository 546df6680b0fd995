# Where the time goes after a crash of all nodes

Status: in force. Journals are now replayed during the election. Most of the rest is cold code and the backlog. Later: [senders wait until the groups serve](start-gate.md).

## The problem

Five nodes with two cores each are killed at 3 million events a second, and started again five seconds later, just as a window ends. Its result came after 15 to 17 s, and logs failed to reopen although every node was up.

## Why reopening failed

A bookie replayed its journal only after its node had joined the metadata. At that same moment the node began to reopen its logs, and the senders came back. A takeover gives up after 1.5 s, by when too few bookies were listening.

The replay needs no metadata. A node that knows its cluster from its folder now replays while the voters elect a leader (`StorageFolder`). It still serves and deletes nothing before it has compared its disk with the metadata.
A disk without room waits as before, since its voter may need that room.

## The trace

Seconds after the restart, from the first node or log to the last, over three runs each in turn on an idle machine. Every answer was checked.

| | Before | After |
|---|--:|--:|
| The node's first line of log | 1.1 to 2.6 | 1.2 to 1.5 |
| The voters have a leader | 3.7 to 4.7 | 3.8 to 4.3 |
| The nodes have joined | 4.3 to 5.5 | 4.4 to 5.1 |
| The bookies listen | not logged | 4.6 to 5.8 |
| Reopenings that failed, in each run | 3, 15, 0 | 0, 0, 0 |
| The results log is served | 6.2 to 7.6 | 6.0 to 6.4 |
| The last group serves, in each run | 17.7, 9.8, 9.5 | 8.7, 8.3, 8.8 |
| **The result, in each run** | 15.9, 16.0, 14.8 | 15.2, 13.7, 15.0 |

"After" also has [the cheaper appends](../storage/storage-cpu.md).

## What is left

The aim was 8 s, and it is missed. About 4.5 s pass before the nodes have joined, 1.3 until the logs are reopened, and 2.5 in the groups' replay. **Then 5.4 to 6.5 s pass although every group serves.** Ten seconds of events and more are waiting by then; that stretch was not traced further.

From the fourth second to the ninth the nodes use 9.2 of their ten cores: 3.2 for the JIT, 2.2 for the clients' and peers' sockets, 1.1 for storage, and 0.6 each for the groups and the compute threads. So every step there is short of CPU, and runs cold code.

## A second trace: the compilers are half of it

The same scenario after only 10 s of load, one run for each row, with every answer checked. The host was starved to a varying degree, which the last column shows, so small differences mean nothing.
Times are seconds after the restart, for the last node or group.

| | Joined | All groups serve | **The result** | The next, after its end | vCPU seconds spent waiting |
|---|--:|--:|--:|--:|--:|
| As it is, the machine's first run | 7.1 | 14.0 | 21.2 | 11.4 | 108 |
| As it is | 6.6 | 11.8 | 18.3 | 8.5 | 132 |
| The clients' port opens only after the join, and no warm-up | 4.9 | 12.0 | 21.3 | 13.8 | 173 |
| … and a client that shuns all nodes forgives them at a greeting | 7.4 | 14.1 | 23.5 | 13.7 | 478 |
| … and the optimising compiler (C2) at nice 15 | 4.3 | 9.0 | 15.4 | 5.6 | 4 |
| As it is, but restarted with `-XX:TieredStopAtLevel=1` | 3.7 | 6.2 | **9.3** | 0.3 | 90 |

The second row, with the cores that were in use, of ten:

| Seconds | What happens | All | Compilers | Sockets | The largest of the rest |
|---|---|--:|--:|--:|---|
| 0 to 2 | the JVM starts | 7.2 | 3.0 | | the main thread 3.1 |
| 2 to 4 | the ports open, and clients are refused | 7.8 | 3.1 | 1.7 | the main thread 1.1, the voter 1.0 |
| 4 to 6 | a leader at 5.2 | 8.6 | 3.9 | 2.9 | the election 0.5 |
| 6 to 8 | joined at 6.6, and the results log serves at 7.4 | 8.9 | 2.5 | 2.4 | groups 0.5 |
| 8 to 12 | the replays | 9.5 | 2.5 | 2.4 | groups 1.2, compute 1.0 |
| 12 to 16 | the backlog | 9.3 | 2.8 | 2.6 | groups 1.9 |

We had guessed that refused clients and shunned nodes were the largest parts. A closed port did let the nodes join sooner, but the connections then competed with the replay, the result came no sooner, and 1.3% of a window was redated.
[Those two trials](quick-return-trials.patch) were not kept.

Without C2 the whole return takes half as long. C2's own threads take only a fifth of the cores, so the rest is probably the profiling code that runs until C2 is done.
That flag cannot be the default, since [warm code then needs far more CPU](cold-starts.md). So nothing was changed, and 8 s are still missed.
The next thing to try is to put profiling off until the backlog is in, or to make it cheaper (`Tier3DelayOn`, `-C1ProfileBranches`). Neither was measured here.
