# Pacing the JIT

Status: in force. Methods wait in C1's code without a profile, and go on to C2 hottest first, as the node has room. Five cold nodes at 12 M/s are 1.8 to 5.6 s late instead of 5 to 18. The goals of 2 s and of 1% redated are missed.

## The problem

[Five cold one-core nodes](../../measurements/near-the-limit.md) at 12 M events a second were 5.9 to 11.8 s late, and redated 22 to 49% of a window. Warm, they save 20 M/s.

HotSpot runs a method in C1's code with a profile (tier 3) before C2 compiles it. When the load comes, about a thousand methods go there within four seconds. C2 then takes 30% of the core for half a minute, and most of that is for code that runs once for each batch or entry, which pays it back only in minutes.
The node falls behind, and a backlog has costs of its own: clients time out, move and are forwarded.

## What failed

Five one-core nodes took 12 M/s from `load`, with 6,000 sources. Two such clusters shared 32 processors of an EPYC, so each was slower than it would be alone. One run each, unchecked. All but the first have [a rough first list](../ingest/first-lists.md).

| Options | Saved in seconds 5 to 30, M/s |
|---|--:|
| Unchanged, while the host was short of time | 3.0 |
| None, in that same run | 3.1 |
| None | 6.9 |
| C2 at nice 10 once the warm-up has ended | 4.9 |
| C2 at nice 5 from the fifth second of the load | 4.4 |
| Seven to ten times C2's thresholds for calls, and `TypeProfileLevel=0` | 4.7 |
| `FreqInlineSize=35 InlineSmallCode=500 TypeProfileLevel=0` | 6.1 |
| **C1 alone** | **11.9** |

Whatever holds C2 back leaves the code in tier 3 for longer, which is worse. I had guessed that a starved C2 would have a long queue, and that HotSpot would then keep methods out of tier 3 by itself. It did not, for the reason below.

A directive that bars methods from C2 was not tried again. It [costs for ever](../../measurements/compilers.md#a-second-look-in-06), and by our reading of HotSpot the method still passes through tier 3, and stays barred when the directive is removed.

## The third option

HotSpot has a tier 2, which only counts calls. A method goes there if C2's queue is longer than `Tier3DelayOn`, and leaves when it is no longer than `Tier3DelayOff`. [Setting both to 0](../failover/start-gate.md) had gained nothing.
My first pacer set both to -1, and gained little either: `PrintCompilation` showed 850 methods entering tier 3 in four seconds, against 956 without it.

**The cause is `TieredOldPercentage`.** A method that has been called 2,000 times counts as old, and ignores the queue. A parked method first asks after 2,048 calls, so parking hardly ever lasts. With a limit of 100,000 calls, those four seconds had 159.

So `JitPacer` does three things:

- Every method is first parked in tier 2. Most never leave it, and tier 2 is quicker than the tier 3 in which they used to stay.
- A method leaves in any case after 200,000 calls, or 60,000 turns of its loops. That is the code for each event, at once. It also bounds what parking can ever cost a method.
- The others may leave during a part of every 200 ms. That is all of it up to 30% of the processors, and halves with each further 10%, down to 0.4%. A method asks once in 2,048 calls, so the hotter it is, the sooner it gets out.

## Fixed options, or a change at run time

The command line takes no value below 0, and the JVM's own interface changes none of the three. So `VmFlags` finds them in the tables that HotSpot exports for debuggers, and writes them. It does so only if each has its default value, and otherwise the node runs as before. That was seen to work on JDK 17.0.15 and 25.

The best that fixed options give is `Tier3DelayOn=0 Tier3DelayOff=0` with the same limit for old methods. C2 then still gets new work whenever its queue is empty, however full the core is.

Two single nodes of one core ran side by side on a busy machine, each under 3.5 M/s from 1,600 sources, with the same build. Each pair of rows is one run, unchecked. The load began about half a second before a window's end, and that scrap of a window was over 4 s late in all runs. The limit was 100,000 calls in the first pair.

| | Saved in the first 10 s, M | The three results, s | The most of a window redated |
|---|--:|---|--:|
| Paced | 34.0 | 0.95, 2.09, 1.03 | 0.7% |
| Fixed options | 25.4 | 2.87, 2.09, 1.45 | 3.5% |
| Paced | 34.0 | 2.83, 2.08, 1.45 | 0.1% |
| Fixed options | 32.8 | 1.30, 1.03, 1.43 | 0.5% |
| Paced | 34.0 | 1.07, 1.85, 0.83 | 0.1% |
| Fixed options | 19.0 | 4.29, 1.97, 1.12 | 15% |
| Neither, in another run, with the longer warm-up | 12.9 | 4.97, 4.46, over 4 | 29% |

The paced node had caught up within ten seconds in all three runs, and the other in none, though it nearly had in one. **In that one the paced node's results were later.** Both kinds refused some batches for lack of memory, which sixteen groups on one node makes likely, and which may explain the results near 2 s.
So the fixed options give a good part of the gain, and pacing by the load gives the rest. They also need `UnlockDiagnosticVMOptions`, and would keep a JVM that lacks the third option from starting.

A quota was imitated by stopping each node for 30 ms of every 100, at 2 M/s. The pacer does not know of a fraction of a processor, so it takes such a node for 70% busy.

| One run | Saved in the first 10 s, M | The three results, s | Redated |
|---|--:|---|--:|
| Paced | 12.4 | 4.25, 1.83, 3.17 | 8% |
| Not paced | 9.5 | 4.53, 2.43, over 4 | 19% |

No real container was tried. On a `small` node the pacer ends at once, and changes nothing (`JitPacerTest`).

## The other changes

| Change | Its own gain |
|---|---|
| The warm-up repeats 16 entries of each group, where it had encoded 400 | By the time the load came, C2 had taken 1.8 s instead of 2.9 to 3.1. The first figure includes the pacer. The encoder had been about a third of C2's dearest compilations. |
| [A rough first list, and no trial at a takeover](../ingest/first-lists.md) | See there. |
| An idle client asks for its owner, and moves before its first batch | Not measured alone. It takes the moves of four fifths of the clients out of the load's first seconds, if they connect before it. |

## All together

Five one-core nodes took 12 M/s from `bench`, alone on an EPYC, with every answer checked. The load's first window is left out.

| | The worst result, s | The most of a window redated | Saved in seconds 5 to 15, M/s |
|---|--:|--:|--:|
| These changes, one run | 2.0 | 13% | 12.9 |
| With the release's other changes, three runs | 1.8, 4.0, 5.6 | 3%, 21%, 30% | 14.9, 13.5, 8.9 |
| 0.6.0, in turn with those | 17.9, 5.0, 9.1 | 79%, 52%, 44% | 5.0, 7.5, 8.6 |
| The goal | 2 | 1% | |

The first and third runs of 0.6.0 waited for the host. The load begins with a window, so the nodes had 2 to 12 s between being ready and the load. That may explain the spread, but was not recorded. In the two worse runs, logs also moved while the backlog lasted.

## What it costs

Two single nodes ran side by side at 1.5 M/s, once. Cores in use:

| Seconds | 0–30 | 30–60 | 60–90 | 90–120 | 120–150 |
|---|--:|--:|--:|--:|--:|
| Before | 0.69 | 0.38 | 0.33 | 0.32 | 0.33 |
| Now | 0.60 | 0.50 | 0.35 | 0.33 | 0.34 |

So work has moved from the first half minute into the second, and that includes the better lists. Results in that second half minute took 0.5 to 1.8 s, against 0.6 to 0.8. From 90 s on the groups' and sockets' threads took the same time to two digits, and results 0.35 to 0.80 s against 0.39 to 0.64.

Five nodes of two cores at 12 M/s then took 0.190 to 0.204 CPU-seconds for a million events in seconds 60 to 90, against 0.175 to 0.191 for 0.6.0. That includes the release's other changes. On forty machines the groups' threads took the same as 0.6.0's from a minute after the load began, and C1 took about 1% of a node's time more.
Two changes followed. A group whose closes are prompt makes [its better list](../ingest/first-lists.md) at once. And the launcher lowers C2's threshold from 5,000 calls to 3,000, since parking had put each method 2,048 calls later.
With both, a single node of two cores at 2.5 M/s ran beside one without any of this entry's changes, once. It took 0.678 cores against 0.543 in the first half minute, then 0.361 against 0.350, and then 0.320 against 0.316. So a node that has room pays about three CPU-seconds more, once, counting the shorter warm-up. What each of the two gains alone was not measured, and the cold runs above are from before them.

A start got no slower: 4.6 s against 5.1. The pacer wakes five or ten times a second.

## What stands in the way

**The first five seconds.** Three one-core nodes saved 5 of 7.5 M/s in them. One node's profile has C2 at 24%, C1 at 9%, and the JVM's own calls and the interpreter at about a sixth. Nothing has run the port, the credit, the log or storage before the load does.
The closing rule waits for no sender that is new, so whatever is left of that backlog at the first window's end is redated. In the first run above, four owners saved 12.9 M/s while they caught up, and the voters' leader owned no group.

A warm-up of that path needs batches that are really saved. Refused ones would mark windows as cut short, and a second node in the process would share ZooKeeper's and the ports' static state. Neither was built.
