# A restarted cluster serves its groups before it takes its senders

Status: in force. It takes three seconds off a restart of all. The goals of 8 s, and of half the compilers' time, are missed. Later: [profiling can be put off after all](../operations/pacing-the-jit.md), and [a new trace](restart-of-all-again.md).

## The problem

After [a crash of all nodes](crash-of-all.md), thousands of senders were refused again and again while the nodes joined. Then they came in while the groups replayed, and most of them to whichever node was first.

## The options

| | Verdict |
|---|---|
| Open the port last | A node could no longer say what it waits for, and refused senders back off. Tried with a firewall on one-core nodes: 27 s became 19. |
| Accept connections, and hold their greetings | Each connection still costs its set-up in cold code. Not built. |
| **Stop accepting after 200 connections,** until all groups serve | Chosen. The senders wait in the kernel's queue, at no cost. A few callers are never held, and nobody for over ten seconds. |

The nodes wait for *all* groups, and not only their own. Otherwise the voters' leader, which owns none, would open first and get every sender.

## The figures

Five nodes of two cores took 3 M events/s from 6,000 sources. They were killed, and started 5 s later as a window ended. Each row is one run, with checked answers and nothing redated. Times are seconds after the restart.

| | Joined | All groups serve | The result | CPU-s in the first 10 s: compilers | Sockets | All |
|---|--:|--:|--:|--:|--:|--:|
| Without the gate | 4.8 | 9.4 | 17.1 | 31.7 | 17.7 | 87 |
| **With it** | 4.5 | 6.6 | **14.0** | 32.8 | 12.3 | 82 |
| With it, on later code | not read | 6.0 | 13.5 | 32.6 | 13.9 | 84 |
| Also `Tier3DelayOn=0 Tier3DelayOff=0`, which profiles only while C2 has nothing to do | 4.4 | 6.2 | 14.0 | 32.2 | 12.7 | 82 |
| The gate, and C1 alone | 4.1 | 5.0 | 9.6 | 11.2 | 13.8 | 69 |

An earlier run without the gate, and without form 6, gave 14.6 s, so the gain in the result is less sure than that in serving.

## Why the goals are missed

Even C1 alone misses 8 s: four seconds pass before the nodes have joined, and the backlog takes four and a half in code that has just been compiled.
What is wanted is C1 alone until the backlog is in, and C2 afterwards. JDK 17 has no switch for that. By our reading of HotSpot, a method that a directive keeps from C2 stays barred when the directive is removed.
A process without privileges can lower the priority of C2's threads but not raise it again, and [a full machine then stays in slow code](../../measurements/compilers.md#a-restart-of-all).

Four fifths of the senders also come in at a node that does not own their group, so their backlog is forwarded, and they then move. A client that first tried its last owner would spare that. It was not built.
