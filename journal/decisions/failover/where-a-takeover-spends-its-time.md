# Where a takeover spends its time

Status: in force. The replay and the backlog compete for full processors. The heap is now taken at the start, and the survivors share the logs. Later: [the first standby follows](follow-by-default.md).

## The problem

With five nodes of two cores at 12 M events/s, one failure gave a worst result of 4.6 to 10.4 s ([flow control](../ingest/flow-control.md#together-with-four-copies-and-five-voters)). The goal is one second, and nobody had traced it.
On three nodes, one survivor had also taken all of a dead node's groups in five of eleven kills.

## Why one survivor took everything

Reading the code gave three causes. Each has a scenario in `FailoverScenariosTest`. We did not count how often each occurred on real nodes.

| Cause | Change |
|---|---|
| Each standby has its own patience. One with 400 ms reached its *second* turn at 800 ms, while the first in line still bore 1.2 s. | A standby that has given the owner up tells the first in line, which then bears only the timeout. |
| If the dead node led the voters, all turns pass during the election, and whoever reconnects first claims everything. | A standby counts the turns of those ahead from when its own claims on that owner got through. |
| A node on probation stands by last. After a pause and then a kill among three, one node was first for all 17 logs. | An unready node stands by last only if at least two others are ready. |

Only the first in line now replays before its claim. The second used to begin half its patience before its own deadline, which could be before the first had claimed.

Counting the turns afresh for *any* lag broke `aStruggleOfMostMachinesMovesEachOfTheirLogsOnce`: two logs stayed with owners that stalled. I first blamed the change to the line, wrongly. The turns now begin afresh only for a silent owner.
Taking any move of one of the owner's logs as the verdict would have needed no message. It was not built, since an offered log would then cost a slow owner all its others.

## The client

Its timeout followed the delay of its receipts, so after a backlog it stayed up to 4 s with a dead node. A strict 400 ms had been tried, and made clients leave saturated nodes.
It now follows the *silences* between any two replies, notices included, and counts one under 200 ms as 200 ms. A client whose batches have already moved once ignores the hints in notices, since it would lose its place in line again.
Neither change was measured by itself. `SenderTest.slowReceiptsDoNotKeepAHeldClientAtANodeThatFallsSilent` shows the first.

## The first trace

An idle AMD EPYC with 32 cores ran five nodes of two cores, 6,000 sources, 25 s of warm-up and five windows. A node was stopped as the first and the fourth window ended.
[A patch](../../measurements/takeover-trace.patch) has the scripts that add the log lines and read them. All runs had the changes above, except those for probation and for hints. Times are ms after the window's end, from the first group to the last.

| Variant | Fault | Claimed | Fenced | Serving | Last seal | Result |
|---|---|---|---|---|--:|--:|
| 12 M/s, the heap grows from 384 MB | 1 | 472-1195 | 722-1681 | 1533-3106 | over 4800 | 10530 |
| | 2 | 360-883 | 481-1081 | 2418-3131 | over 4800 | 8330 |
| 1,280 MB taken at the start | 1 | 305-383 | 409-655 | 1239-1958 | 2834 | 3000 |
| | 2 | 304-523 | 384-691 | 956-1695 | 3897 | 4060 |
| Also: a node's own burst is no crowding | 1 | 371-641 | 586-824 | 1488-2172 | 4000 | 4360 |
| | 2 | 259-542 | 319-724 | 884-1819 | 2600 | 2840 |
| The same again | 1 | 445-628 | 618-872 | 1552-2159 | 4743 | 5130 |
| | 2 | 286-512 | 338-596 | 922-1252 | 2168 | 2500 |
| The same at 3 M/s | 1 | 300-410 | 373-673 | 480-777 | 897 | 1020 |
| | 2 | 299-349 | 349-392 | 374-468 | 562 | 640 |

- **The heap is the one clear gain,** though the old heap had only one run. There the processors were full *before* the fault, so standbys bore 1.2 s; 15% of a window was redated, and senders dropped a million events. With the new heap at most 0.012% was redated.
- **Detection is not the trouble.** The first batches were at the heir within about 60 ms of each claim. With the new heap, all four survivors took logs every time.
- **A standby's own replay filled its processors,** which made it bear 1.2 s of silence. Only contention by other processes counts now. The mark for crowding left the traces, but the results did not improve, since an impatient neighbour already ended that wait.
- **The processors are the limit.** In the first second the survivors used 7.4 to 7.8 of their 8 cores: the JIT compilers 1.2 to 1.8, replays and folds 1.2 to 2.1, the groups 1.4, and sockets 1.3. Replay takes about a second, and the backlog that it leaves one to two and a half.

## The second trace

A trace on smaller nodes showed that the publisher asked standbys for the late parts while the heirs were still replaying, so a log was replayed twice after all. It now asks none within 1.5 s of a takeover.
That was not measured by itself: these runs also have the dictionary of merchants, the cheaper latency summary, and changes to storage. The method is the same, with one run of each.

| Standby | Cores before the fault | Fault | Claimed | Fenced | Serving | Last seal | Result | The windows after it |
|---|--:|---|---|---|---|--:|--:|---|
| `early`, the default | 3.64 | 1 | 319-498 | 519-699 | 1146-1434 | 1721 | 2070 | 2530, 410 |
| | | 2 | 333-586 | 381-701 | 760-1148 | 1240 | 1480 | 1270 |
| `follow` | 5.04 | 1 | 317-397 | 534-631 | 641-752 | 2146 | 2930 | 1550, 4080 |
| | | 2 | 354-411 | 665-733 | 703-805 | 2009 | 2390 | 3680 |

Every answer was right, none was partial, at most 0.011% of a window was redated, and no batch was refused in the 3.2 s after a fault.

**The goal of one second is missed.** `follow` removes the replay, but costs 38% more CPU, and its groups then needed 1.3 s more for their backlog. So `early` stays, and shipped summaries were not built.
Why that backlog is so slow is not known. Survivors must begin to follow other logs just then, and 1,500 clients move a second time, to the new owners.
The window *after* a fault, in which the stopped node comes back, was the worst of the default's run. That was not traced.

## The compilers

The JIT takes a quarter of the processors in a first takeover. On three survivors of one core, it threw away 160 optimised methods within two seconds, against three a second before.
They were spread over sessions, sockets, storage and the detector, so a warm-up without a real failure would reach few of them. None was built.

These runs had five nodes of one core at 2 M events/s, on a busy machine, and one fault each. They are too noisy to choose by, so nothing was changed.

| Variant | Result (s) | Compilers, ms in the first second |
|---|--:|--:|
| Default | 2.65 | 1,210 |
| No speculation (`PerMethodTrapLimit` and `PerBytecodeTrapLimit` of 0) | 1.73 | 1,330 |
| The optimising compiler's threads at nice 10 | 1.56, 2.58 | 950, 960 |

Two runs of the last at full size ran out of time. The host kept the processors waiting for 857 and 1,218 s in them, so they show nothing either way.

## Not done

The rules of failover were not thinned out: `FailoverRulesTest` shows that each has a scenario which fails without it, so fewer rules need a simpler mechanism, not deletions.
A standby can still take a log from a live owner that has stalled and then holds a window for 6.9 s.
