# Callees that the compiler may not inline

Status: in force. The launcher names 29 patterns. C2 takes a sixth less in a node's first minute, and a fifth to a third less in the next half. The lasting cost is about 1% of a node's own threads, which is near the noise.

## The problem

At 12 M events a second, the compilers took 0.36 of five nodes' 2.1 cores from 50 to 80 s after the load began. [Two earlier looks](../../measurements/compilers.md) found no option that was free.

## What takes C2's time

These are from `-XX:+PrintCompilation2` and `-XX:+LogCompilation` on four nodes, after their first minute.

- **The tail is heavy.** A hundredth of the compilations took 22% of the time, and a tenth 60%. `LedgerStore.write` alone took 13%, and `GroupEntry.toBytes` 6%. Both run a few dozen times a second.
- **No callee is.** By their share of the bytecodes, the dearest to inline were the three methods for varints, with 2 to 3% each. Then came word accesses, hash codes, streams, futures and Netty's buffers.
- **The code that is waiting for C2 is cheap.** C1's code and the interpreter together took 0.1 cores in that half minute. So this work pays back slowly.

Limits on size hit the small helpers in the loops over events as hard as anything else. The idea here is to name callees instead, such as cost far more than a call does.

## Method

Four nodes with different options shared the cores of a busy machine, so that they met the same noise. They took 3 M events a second from 6,000 sources, and were kept from asking for longer intervals. Every answer was checked.
Each block is one run. With equal options, C2 differed by up to 15% between nodes, and the other threads by up to 4%. **The fourth node is no voter, and its sockets always take 6 to 8% less.** I first took that for a gain of `MaxInlineLevel=4`.

Thousandths of a core for one node. The last three columns are from 150 s on.

| Options | C2: 10–60 s | 60–90 | 90–150 | Groups | Sockets | Storage |
|---|--:|--:|--:|--:|--:|--:|
| None | 197 | 66 | 28 | 82 | 94 | 56 |
| `FreqInlineSize=50` | 110 | 39 | 19 | 85 | 95 | 57 |
| `FreqInlineSize=35 InlineSmallCode=500` | 91 | 30 | 15 | 89 | 102 | 58 |
| `MaxInlineLevel=4` | 193 | 50 | 27 | 80 | 89 | 56 |
| | | | | | | |
| `FreqInlineSize=70 MaxInlineLevel=4` | 196 | 45 | 24 | 75 | 88 | 51 |
| `MaxInlineLevel=3 InlineSmallCode=600` | 164 | 43 | 23 | 74 | 90 | 52 |
| `FreqInlineSize=70`, fewer loop optimisations, and huge pages for malloc | 159 | 47 | 19 | 75 | 88 | 51 |
| None | 230 | 56 | 29 | 73 | 80 | 50 |
| | | | | | | |
| None | 191 | 72 | 34 | 73 | 86 | 53 |
| **The list** | 161 | 42 | 26 | 72 | 86 | 55 |
| None | 189 | 62 | 27 | 74 | 88 | 55 |
| **The list** | 165 | 44 | 26 | 71 | 80 | 54 |
| | | | | | | |
| None | 210 | 70 | 30 | 84 | 99 | 57 |
| A list of 23 | 175 | 55 | 23 | 84 | 100 | 59 |
| Also all of our engine, failover, clock, node, senders and closing | 170 | 49 | 26 | 88 | 103 | 60 |
| Those, and all of Netty's channels, futures, streams, Jackson's binding and ZooKeeper | 158 | 42 | 22 | 84 | 100 | 62 |
| | | | | | | |
| **The list as shipped,** at 12 M/s and with two cores for each node | 171 | 52 | 26 | 176 | 106 | 109 |
| None | 210 | 78 | 27 | 170 | 105 | 107 |
| **The list as shipped** | 181 | 49 | 21 | 173 | 109 | 108 |
| None | 201 | 62 | 31 | 167 | 99 | 104 |

The list's two runs gave it to opposite nodes. Over both, the groups and the sockets took 0.4% more with it, and storage 2%. One more run was starved by other work, and does not count.

Counting alone, at 12 M/s, took 35 to 36 ns an event. It took 39 with `FreqInlineSize=50`, and 37 to 38 with 70, with a depth of 4 or 6, with `InlineSmallCode=500`, with `UseAVX=2`, or without safepoints in counted loops. The JVM's own limits gave 36.

## The choice

`FreqInlineSize=50` gains most in a short benchmark, and slows counting by a tenth for good. Whole packages cost 4 to 9% for good. Neither was taken.
The list saves a node two or three CPU-seconds, once, in the minutes in which a restarted cluster has least room. **At a lasting cost of 1%, it is a loss after ten to twenty minutes,** of a few thousandths of a core. The earlier look declined a gain of this size.

Four of the shipped patterns differ slightly from those of the third run. The list makes a node's command line 2.3 KB long. Java reads only 4 KB of another process's, and local clusters find their nodes so, which `LauncherTest` guards.
Nothing notices if a method is renamed, and then only its part of the gain is lost.

Not measured: takeovers, a restart of all, JSON, OTLP and queries, and any JDK but 17. JDK 25 takes the options without a remark.
