# From a crash of all until the nodes have joined

Status: a measurement. In cold code and the JIT, and not in waits of the voters.

Three voters with 8,000 events a second were killed and started at once, on three cores of a busy machine, with a profiler attached. So each had one core, and not the two of the benchmarks. One run each, in seconds after the kill:

| | Without the archive of classes | With it |
|---|--:|--:|
| The configuration is read | 2.5 to 3.3 | 2.1 to 2.2 |
| The client port answers | 3.9 to 5.8 | 2.8 to 3.1 |
| A voter leads | 8.0 | 4.6 |
| The node has its view and its time | 9.5 to 10.1 | 5.4 to 5.8 |

We had expected waits: for old sessions, for the election, or for the time. None showed. A node takes the entry of its last run at once, there was one term, and the clock's half second of patience passes during the election.
The start is mostly cold code. Of the samples in the first six seconds, with the archive:

| Share | Where |
|--:|---|
| 25% and 20% | the JIT's second and first compilers |
| 9% | building all 28 subcommands, which is half of the main thread and comes before everything else |
| 15% | the sockets' threads: the first use of each message's codec, and refusing clients |
| 8% | the voter: loading its database, the election, sessions |
| 3% | replaying the storage journal, which began only after the node had joined, so that the first reopening of logs failed |

So the voters' start was left as it is. The election's only fixed wait is ZooKeeper's 200 ms for a better vote, and a shorter one would split more elections.
