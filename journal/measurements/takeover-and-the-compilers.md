# What is left of a takeover, and why a patient compiler does not cure it

Status: a measurement. The timeout, the wait for senders, and a replay that lacks a processor. A low priority for the JIT gains too little.

## The problem

One failure should delay a result by at most 0.7 s at 3 M events/s, and 1 s at 12 M. [We had](speed-of-the-merged-code.md) 0.88 to 1.11 s, and 1.6 to 3.25 s.
We suspected a replay from the disk, the cold leader of the voters, and the JIT. **Both goals are still missed, and no change was kept.**

## The timeline

Five nodes had two cores each on an idle AMD EPYC, with 6,000 sources. The publisher was paused at a window's end, about 40 s into the load. Each column is one run, and every answer was checked.
[A patch](takeover-trace.patch) has the scripts, for the code before `GroupOwner` was split. Times are ms after the window's end, from the first heir to the last.

| | 3 M/s | 12 M/s | 12 M/s, a second fault | At least, by estimate |
|---|---|---|---|---|
| The other groups seal | 52-85 | 72-108 | 66-103 | |
| The replay begins | 136-142 | 136-144 | 136-137 | 200 after the last heartbeat |
| It has found the window's start | 161-267 | 170-179 | 166-471 | 20 more |
| The log is claimed | 349-391 | 364-419 | 344-364 | 400 after the last heartbeat |
| The clients' first batches come | 354-384 | 413-434 | 429-433 | the same |
| The log is fenced | 406-455 | 464-625 | 398-464 | 50 after the claim |
| The early replay ends | 266-454 | 688-980 | 584-928 | its CPU time: 80 or 310 |
| The group serves | 413-462 | 698-992 | 592-939 | 400 or 470 |
| The last seal, after the backlog | 657 | 1154 | 1083 | 60 more |
| It is durable | 669 | 1217 | 1092 | 10 more |
| The result | 800 | 1360 | 1190 | 100 more: **570 or 640** |

- **At 3 M/s the replay is hidden** behind the timeout. The largest avoidable part is the 195 ms from the last group's serving to the last seal.
  That fits the closing rule's 200 ms for negligible senders after a fault, but the trace does not show which senders were awaited. Another run took 67 ms there.
- **At 12 M/s the replay is the largest part, and it waits for a processor, not for the disk.** In the run with the patient compiler, the four replays waited 10 to 90 ms for reads, and worked for 436 to 653 ms, of which they had a processor for 307 to 343.
  So the guess about the disk was wrong here. The 3.25 s did not recur, and stay unexplained. A run on a host that was short of time took 2.3 s.
- In the first second at 12 M/s the survivors used 7.5 of their 8 cores: the compilers 2.2, replays and folds 1.6, sockets 1.1 and the groups 1.0.
- A replay has no waste to remove. In a profile of one group at that rate, latencies took 42%, the merchants' tables 37%, and the dictionary 4%. I had guessed at the measuring of its memory, which does not show.

## What was tried

[Compilers at a low priority](compilers.md) had seemed to gain 0.2 s, but to slow a restart. So [this patch](warm-compiler-goes-last.patch) sets C2 to nice 10 only once a node has rehearsed its takeovers.

| One run each, s | 3 M/s | 12 M/s | Cores before the fault, at 12 M/s |
|---|--:|--:|--:|
| Unchanged (at 12 M/s, slightly older code in another sandbox) | 0.80 | 1.36 | 2.6 |
| A warm node's C2 at nice 10 | 0.77 | 1.28 | 2.8 |
| Also `standby = "follow"`, and steps of 10 ms in a new owner's first 300 ms | | 1.40 | 3.5 |

The gain lies within the noise. It would cost a call of `renice` that cannot be undone, so it was not kept. C2 still took 1.0 to 1.9 cores in that second.
With `follow`, three groups served by 386 ms and the fourth at 671, and yet the result was no earlier. Most of that run's trace lines are missing from its logs, so its seals are not known. **So removing the replay is not enough by itself,** and summaries shipped in mid-window were not built.
The next trace should follow the senders, from an heir's first batch to its seal.

## The other faults

One run each. The three-node runs had 3.5 M events/s and two cores for a node, beside other clusters on the same host. No result was partial, and all events were accounted for.

| Worst result, s | 0.3.0 | Now | Goal |
|---|--:|--:|--:|
| One of three nodes is killed | 7.73 | **1.61** | 1.5 |
| One of three is slow | 7.74 | 0.72 | 1.5 |
| A rolling restart of three | 8.74 | 0.64 | 0.7 |
| A pause and then a kill among three, with the patch | not run | 1.09 | 3 |
| One of five fails in a threefold surge, with the patch | not run | 0.88 | 1 |

At most 0.04% of a window was redated, against 24% with 0.3.0, whose host was somewhat short of time. The kill was not traced.

`rehearse.py --nodes 5 --window 1` ran on seven cores of a busy machine. Its latest result took 0.50 s in the rolling restart and 0.40 s in the rolling upgrade, where the goal is 1 s.
Through the crash of all pods it lost nothing, but 59,350 of the run's 886,000 events were redated, and 31 windows were marked as cut short. That was not traced.
Those events are about 15 s of the traffic. Only 36 overdue windows stay open, which is 36 s here, so an outage of about 50 s would explain them. Its length was not recorded.
