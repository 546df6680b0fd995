# Cold starts

Status: in force. The optimising compiler. Less inlining, a warm-up that gives way to senders, and an archive of classes. Later: [the JIT is paced](../operations/pacing-the-jit.md), and the warm-up goes on through an election.

After a start, a node's cores were full for 40 s of load. Five 2-core VMs could not take the reference load from cold,
and the same happened to every node after a power cut of all.

Unless a figure says otherwise, it is one run of three local nodes with TLS, which shared four cores with the load. Each node was told
that it had two processors, and got about one. Each had three groups and up to 600,000 events a second, as one node of five has
at the reference load. The nodes of one run often had different flags, so that they met the same noise. The machine was busy with other work.

## Where the CPU went

One node's CPU seconds, from a sampling profiler. The load began at 11 s.

| | 0 to 11 s | 11 to 21 s | 21 to 31 s | 31 to 59 s |
|---|--:|--:|--:|--:|
| The optimising compiler (C2) | 4.2 | 4.1 | 3.6 | 7.7 |
| The first compiler (C1) | 1.6 | 1.0 | 0.6 | 0.4 |
| The warm-up on made-up events | 2.3 | 1.2 | | |
| Loading classes and linking lambdas | 2.1 | | | |
| The interpreter | 0.7 | 0.4 | 0.1 | 0.1 |
| TLS handshakes | 0.4 | 0.3 | 0.3 | |
| Deoptimisation | under 0.1 | under 0.1 | under 0.1 | under 0.1 |
| Everything, the real work included | 13.7 | 10.0 | 10.3 | 24.0 |

We had suspected the interpreter, handshakes and deoptimisation. But C2 took a third of all, and had not finished after a minute.
On five 4-core VMs, version 0.2.0's compilers still took 0.49 of its 5.0 cores after 70 s.

## Less inlining

C2 compiles a hot method again inside each of its hot callers, and Netty's pipelines and our own layers give it many.

| Flags | C2 in the first minute, s | The node's own threads in the last 10 s, s |
|---|--:|--:|
| The JVM's defaults | 18.7, 20.3 and 19.9, and not finished | 6.3, 6.0, 6.3 |
| `FreqInlineSize=100 InlineSmallCode=1000 MaxInlineLevel=9`, with the Parallel collector | 9.0 | 6.4 |
| `FreqInlineSize=50 InlineSmallCode=500 MaxInlineLevel=6`, with the Serial collector | 6.3 | 6.7 |
| C1 alone | 0 | 9.0 |
| `FreqInlineSize=100 InlineSmallCode=500` (another run) | 8.5 | 6.9 |
| … with three times the thresholds for C2 | 7.0 | 7.3 |
| … with profiling put off while C2 is behind | 8.8 | 7.0 |

At two thirds of that rate, and over 90 s, `InlineSmallCode` alone left C2 19 s at 1,000 and 14.5 s at 500, against 11 s with the second row's flags.
The three nodes' own threads then took 5.7, 5.9 and 5.8 s in the last 10.

Runs differ by more than the flags do in the last column, so we also timed the code that checks, packs, summarises and folds events, without sockets.

Each JVM shared one core with a JVM that had the defaults, so that both met the same noise. Even so, the same flags differ by several percent.

| `FreqInlineSize`, `InlineSmallCode` | CPU when warm, over the defaults' (medians) | The JVM's own threads, mostly C2, s |
|---|--:|--:|
| 325, 2,500 (the defaults) | | 8.2 to 9.7 |
| 325, 500 | +6% | 5.0 |
| 100, 500 | +8%, +9% | 4.2, 4.6 |
| 100, 1,000 | 0% | 5.1 |
| 150, 1,000 | +3% | 5.8 |
| **125, 1,000** | +3%, +4% | 5.6, 5.5 |
| … with `MaxInlineLevel=9` | -1%, +15% | 5.3, 5.5 |

We first chose 100 and 500, after a careless run of this kind on separate cores had shown a cost of 3%. With 125 and 1,000, which still inlines the reading and writing
of a number, C2 took 10.2 s in a node's first two minutes, against 8.9 s. That is the choice. It is not free: this code, about a third of a loaded node's CPU,
takes about 3% more, and we could see no difference in a whole node.

Fewer loop optimisations, no speculation (`PerMethodTrapLimit=0`) and no on-stack replacement saved little or nothing, and were slower when warm.
C1 alone needs 1.9 times the CPU for that code, so it is left to `small` nodes.

## The warm-up gives way

The [warm-up](../ingest/beat-and-warm-up.md) had never been measured by itself. It helps a node that starts before its load, and it harms one whose senders are waiting.

| | With the warm-up | Without |
|---|---|---|
| A new cluster: the first two results under load, s | 1.5 and 1.0 | 3.5 and 3.5 |
| All nodes killed for 5 s under load: the first three results, s | 9.2, 3.8 and 1.6 | 6.0, 2.0 and 1.1 |

In the second case it ran for up to 22 s, beside the replays. It used to give way only to 200,000 counted events, and a recovering node counts none.
Now it also gives way to 100 open connections. Our first version only stopped making up events, and still took 17 s over the folds that follow.
It now stops altogether, which after a power cut is within two seconds.

## An archive of classes

One node with TLS on two cores, from the launch until it has joined. Three runs each.

| | Seconds | CPU seconds |
|---|--:|--:|
| JDK 17 | 3.0 to 3.3 | 5.7 to 5.9 |
| … with less inlining | 2.7 to 3.1 | 4.7 to 5.3 |
| … and class-data sharing (CDS) | 2.0 to 2.2 | 3.4 to 3.8 |
| JDK 25 with less inlining | 2.7 to 3.1 | 4.7 to 5.2 |
| … and its AOT cache | 1.7 to 2.0 | 3.0 to 3.6 |

A second seemed too little for the trouble. But after a power cut a node has only one core's worth of time, and each second adds to the senders' backlog.
There, nodes joined after 6.5 s instead of 8.8, and results were within a second after 29 s instead of 33. Those are one run each, and results come only every 10 s.

An archive fits one build of the JVM and one set of jars, so the release cannot carry it.

| Who makes it | Verdict |
|---|---|
| The JVM as it exits (`ArchiveClassesAtExit`), or JDK 25's AOT cache | Not built. Both need a clean exit, and the start that matters follows a crash. The AOT cache gains only 0.2 s more. |
| The launcher, before the first start | Not built. It needs a list of classes from somewhere, and would delay that start by 11 s. |
| The launcher, beside the first node, from what that loads in 30 s | Chosen. |

It costs 11 CPU seconds at the lowest priority, once for each version, and 68 MB in the cache. A lock lets one node do it when many start together.
The file's name is a sum over the JVM's and the jars' sizes and dates, and the file gets that name only when it is whole and synced. The JVM checks its checksums,
and does without it if they fail. `ClassArchiveIT` tests that. A damaged archive is not made again, so starts then stay slow until someone deletes it.
The very first start gains nothing. Classes of picocli and of the signed Bouncy Castle jars cannot be archived by JDK 17.

## On real machines

With inlining limits of 100 and 500, and with the savings in the batches and the entries that were made at the same time, five 2-core VMs took the reference load with TLS from cold, in one run.
No result was partial and the slowest took 1.17 s, though receipts took 3.9 s at p99. With C1 alone the slowest took 0.99 s. Three such machines gave results
after 1.2 to 2.2 s, and redated up to 42% of the events for 40 s.

A later run, once windows closed on watermarks and so waited for senders that were still connecting, gave the first result after 2.7 s and the others after 0.35 to 0.57 s.
Three machines then gave results after 22.6, 20.7, 11, 2.6, 1.0 and 0.5 s, none partial. After five 4-core VMs lost power for 5 s, results were within a second again 30 s after the cut.
The final inlining limits were not measured on VMs when this was written.
