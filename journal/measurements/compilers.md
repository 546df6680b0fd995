# No option makes the compilers cheaper for nothing

Status: a measurement. None of nine did without a lasting cost. A restart of all is short of CPU throughout. Later: [a list of callees](../decisions/operations/not-inlining.md) gains a little. [Pacing](../decisions/operations/pacing-the-jit.md) gains much more.

## The problem

The JIT takes 0.43 of five nodes' 2.3 cores in the first minute of the reference load, and a third of the machine after a restart of all. We tried nine sets of options beyond [the earlier ones](../decisions/failover/cold-starts.md). **None was kept.**

## Method

Three nodes on JDK 17 and their load shared three cores of a busy machine, with 400,000 to 500,000 events a second for each. The nodes of a run had different options, so that they met the same noise.
Each variant ran once unless said otherwise. With equal options, the nodes' threads for groups and sockets differ by up to 4%.

## What is compiled

In its first 110 s a node compiled 11,900 methods with C1 and 2,600 with C2, which took six times as long.

- Over half of C2's time goes to the events' own path, with the collections that it uses. ZooKeeper, Jackson, streams and the failure detector together have under a tenth.
- The long tail is methods that run once for each entry or window. They reach the threshold after 50 to 100 s, and then inline their callees again. The dearest, such as `GroupOwner.saveWaiting` and `LedgerWriter.feed`, took over 0.4 s a time by the clock.
- About 160 compiled methods were thrown away, 112 of them at a branch that had never been taken. They are scattered, with no single cause to mend.
- C2 falls from 0.17 cores for a node in the first minute to 0.03 in the second and 0.01 in the sixth. The collector takes 0.002 from the second minute on, so other collectors were not tried again.

## The options

| Options | The compilers | The node's own threads |
|---|---|---|
| **Less inlining:** `FreqInlineSize=100 InlineSmallCode=600 MaxInlineLevel=5` | C2 takes 20% less in the first minute, and about 30% less in the next two | Groups and sockets take 2 to 5% more in minutes two and three, also with the nodes swapped. **In the sixth, groups take 9% more and sockets 5%.** |
| Up to ten times the thresholds for C2 | half | 13 to 19% more, on the voters' leader |
| Less inlining, and a fifth of those thresholds | nearly as without either | the same |
| No speculation (`PerMethodTrapLimit=0 PerBytecodeTrapLimit=0`) | A takeover throws away 2 methods instead of 47, and C2 takes 125 ms of its first second instead of 326 | groups 14% more, sockets 9% |
| No speculation, and fewer loop optimisations | the same in all, but done sooner | no clear change |
| A directive that keeps ZooKeeper, Jackson, streams and the control code from C2 | up to a third less | up to 15% more in those threads, on the publisher |

Less inlining was chosen after four runs of up to 140 s, which seemed to show that it cost nothing. A run of six minutes showed that it does, and it was taken back. It saves a node about four CPU-seconds once, and then costs 0.01 cores for ever.
Pauses were alike with both: 9 ms at the median, and 29 to 36 at most.

## A restart of all

Five nodes of two cores took the reference load on an AMD EPYC, beside a second cluster. Each row is one run, in seconds after the restart. The goal of 8 s is missed.

| | Leader | Joined | Last group serves | Result |
|---|--:|--:|--:|--:|
| Unchanged | 3.9 | 4.9 | 8.7 | 13.5 |
| Unchanged, while the host was short of time | 4.8 | 5.7 | 11.5 | the run timed out |
| Without `AlwaysPreTouch` | 4.3 | 5.4 | 11.6 | 16.8 |
| Less inlining, while the host was short of time | 4.4 | 5.4 | 10.3 | 15.0 |
| Less inlining, and up to five times the thresholds for C1 | 4.3 | 5.2 | 9.8 | 15.0 |
| Less inlining, and the compilers at nice 10 | 4.2 | 5.0 | 13.1 | **21.7** |

Nice compilers make [a first takeover](../decisions/failover/first-takeover.md) about 0.2 s quicker, but a full machine then stays in slow code.
Touching the heap took 0.13 s on our own machine if the host had the pages ready, and 1.3 s or more if it had to supply them.

**The seconds after all groups serve are no timer: all ten cores are full from the fourth second until about the result.** In seconds 10 to 14 the compilers take about 2.8 cores, the groups 1.7, the clients' port 1.3, storage 1.0, and the sockets between nodes 0.9.
The cluster then saves only 4 to 14 million events a second, of a backlog of about 45 million. So a quicker restart must do less work. These were not tried:

- From second 2 to 6, when a node can only refuse its clients, the port takes 1.6 cores. It could hold their greetings.
- A client shuns a node that has failed it for ever longer, and ignores hints that name it. That probably explains the forwarding.
- Storage could put off the check of its old copies until results have caught up.

## A second look, in 0.6

The compilers took 0.35 of 2.9 cores from 50 to 80 s after the load began. **Again no option was kept.** Four nodes of one core each took 3 M events a second, each with its own options, in two runs.
Their roles differ, so small differences mean nothing.

By the size of the code, 89% of what C2 compiles then is compiled for the first time, and only 11% again. It is about 250 methods on each node, mostly such as run once for an entry or a tick, and so reach their threshold late.
Storage has 18%, Jackson and the network between nodes 8% each, entries 7%, and failover 6%. Nothing that is inlined stands out either, except the forced inlining of method handles.

Thousandths of a core for one node:

| Options | C2: 0–50 s | 50–80 | 80–120 | from 120 | Groups, sockets, log and storage, from 120 s |
|---|--:|--:|--:|--:|--:|
| First run: none | 191 | 81 | 44 | 41 | 186 |
| Large methods inlined only in loops (`InlineFrequencyCount`) | 121 | 34 | 23 | 16 | 208 |
| `MaxNodeLimit=2500` outside the events' path, so that large methods fall back to C1 | 142 | 45 | 25 | 24 | 201 |
| No C2 for the engine, failover, closing, entries, state, owner and their libraries | 146 | 18 | 13 | 16 | 198 |
| Second run: none | 238 | 67 | 57 | 26 | 188 |
| No C2 for the control code, ZooKeeper, Jackson's binding, streams and a few large callers | 207 | 52 | 77 | 22 | 181 |
| The same, with a fifth of the thresholds for our own of those, so that they stop profiling sooner | 221 | 42 | 53 | 27 | 185 |
| The same, and storage, the network, entries and Netty's pools too | 195 | 34 | 29 | 27 | 196 |

What halves C2 saves a node 4 to 7 CPU-seconds once, and costs it 0.008 to 0.022 cores from then on. That is a gain for a benchmark of 80 s, and a loss within about ten minutes.
The narrow directive cost nothing that showed, and saved about a second and a half. It needs a file of method names, and the JVM announces it on standard output, among a container's JSON logs.
Takeovers and closes were not timed with any of these.
