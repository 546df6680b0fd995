# Where the time goes after a crash of all nodes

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

"After" also has [the cheaper appends](storage-cpu.md).

## What is left

The aim was 8 s, and it is missed. About 4.5 s pass before the nodes have joined, 1.3 until the logs are reopened, and 2.5 in the groups' replay. **Then 5.4 to 6.5 s pass although every group serves.** Ten seconds of events and more are waiting by then; that stretch was not traced further.

From the fourth second to the ninth the nodes use 9.2 of their ten cores: 3.2 for the JIT, 2.2 for the clients' and peers' sockets, 1.1 for storage, and 0.6 each for the groups and the compute threads. So every step there is short of CPU, and runs cold code.
