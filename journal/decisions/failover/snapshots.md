# A standby begins with a snapshot

Status: in force, but [the standby now follows from its snapshot](snapshots-that-were-not-there.md), which it fetches about two seconds before a window's end. The heir of a planned move begins with one too.

## The problem

Five nodes took 2.9 cores at 12 M events/s, and a profile showed that every event was counted twice. [The following standby](follow-by-default.md) took 0.48 cores, and 0.14 more to read its copy from files.
Yet only a failure near a window's end needs a standby that is caught up. Before that there is time to replay. A planned move had the same cost in another place: its heir replayed the window so far, [which was too dear on forty machines](../../measurements/where-the-time-goes.md#what-stood-in-the-way-then).

## What a snapshot costs

This is one group of 16 shards and 375 sources, nine seconds into a window, made by [SnapshotSizes.java](SnapshotSizes.java). Times are the thread's CPU time on a busy host, and the medians of 21; the replay ran once, from memory.
The first write also counts what waited in the tables' queues, which the seal would otherwise do.

| 750,000 events/s and 16 regions, unless it says otherwise | Snapshot, MB | The log, MB | First write, ms | Write | Load | Replay |
|---|--:|--:|--:|--:|--:|--:|
| Zipf over 1 M merchants, with a list | 4.4 | 30 | 5.7 | 2.9 | 4.1 | 253 |
| Zipf over 10 M | 4.3 | 32 | 5.6 | 3.1 | 4.6 | 260 |
| Flat over 1 M | 5.1 | 73 | 6.5 | 3.2 | 3.2 | 580 |
| A flood of new merchants | 4.0 | 73 | 4.5 | 2.3 | 2.6 | 717 |
| 1,000 regions | 31 | 64 | 19 | 19 | 15 | 1,041 |
| 187,500 events/s | 5.0 | 8.2 | 6.3 | 3.8 | 4.4 | 89 |
| 1,000 events/s | 0.14 | 0.7 | 1.5 | 0.6 | 0.6 | 24 |

The tables are full at any high rate, so the size hardly depends on the traffic. Only regions add to it, since each has a buffer of latencies.

## The choices

| Question | Chosen | Instead of |
|---|---|---|
| Who begins | The standby asks. It alone knows that it is first in line and has no state, and an heir asks in the same way. | The owner sends. It would have to know the line, and a move would need a second path. |
| The form | Arrays as they lie in memory, under one checksum. A key's index is made again, since its hash is secret to each process. | Varints, which by arithmetic save a quarter of the bytes, but visit every value on the group's thread. Not built. |
| When it is valid | The owner answers once the index is durable, with its writer's mark. The rule for a follower's state then covers it: it is dropped unless the next writer took over from that one. | A proof of its own. |
| When to ask | At 60 to 80% of the window, by the log's name. One short replay then keeps that code warm. | At 88 to 93%, and following from there: see below. |
| Without one | The standby does nothing until the owner is suspected. | A replay of the window just before its close, which is when a node has least room. |
| A late owner's offer | Its heir begins to replay at once, and stops if the snapshot comes first. | Waiting 200 ms for it, as the heir of an owner that shuts down does. In the simulation of forty rough machines, one heir then got eight logs where six are allowed. |

There is no snapshot above 30 MB, or if the sessions' checkpoint outweighs what has been logged since the last one, because senders decide how large that is.
Views are not in it. A new owner makes them from the log after the result.

The rules about when following may begin and resume are gone, and so is the bookie's [cache of recent entries](../storage/recent-entries.md), which the profile showed the standbys to miss.

## Results

Two variants were built. The *late* one asks at 88 to 93% of a window, and follows the log from there to its end ([the patch](snapshots-follow-to-the-end.patch)). The *early* one is in force.

These runs had four nodes of one core, 3 M events/s and 1,500 sources, and every answer was checked. The host was busy with other work, and each line is one run. A run has three faults: a pause, a loss of power and a pause.

| | Following all the time | Late | Early |
|---|---|---|---|
| The nodes' cores, without faults | 1.39 | 1.13 | not measured |
| Results after faults 50 ms before the end, s | 1.38, 1.13, 1.49 | 2.46, 0.78, 2.11; again 1.07, 0.67, 0.86 | 1.70, 0.72, 1.25 |
| The groups served again after, ms from the end | | 383 to 679, in the second run | 351 to 816 |
| Results after faults 1.3, 1.3 and 3 s before the end, s | 1.32, 1.03, 0.73 | 0.63, 0.58, 0.42 | not measured |

The late variant's first run was not traced, so its two slow windows are unexplained. In a planned move the heir claimed the log 10 to 70 ms after it had loaded the snapshot, and served it 5 to 30 ms after the fence.

On ten machines with the target's load each, the late variant made the last second of a window the fullest, and slower machines entered the close with a backlog. In that second one standby also suspected healthy owners, more than once, and replayed their windows. Why is not traced; a pause for the snapshots' large arrays is a guess.
The early variant moves that work to where a node has room. It costs a failure at the window's end a replay of two to four seconds, which begins during the silence. On one core that delayed serving by 0.1 to 0.15 s on average.
Following from the snapshot until a second before the end would halve that, for about a fifth of the old cost. It was not built.

## What went wrong

- **A checkpoint is not the whole state in mid-window.** It is made for the moment after a seal, and only sums up a sender's events and lateness since then. The snapshot adds those (`Senders.sinceSeal`).
- **The first property was false.** It said that an owner's snapshot and the rest of the log give the state of a whole replay. The parts are the same, but an owner counts a sender's late events where a replay estimates them from a batch's head, so a snapshot knows more.
  `SnapshotTest` now holds three things: a loaded snapshot equals its owner, a replay's snapshot and the rest equal the whole replay, and owners that each begin with a snapshot make the log's parts.

## What is left

- With 1,000 regions, a group above about 750,000 events/s has no snapshot, and its standby replays once the owner is suspected.
- At 3 M events/s a snapshot adds a fifth to the bytes that a group's owner sends to its three other copies. At 12 M/s it adds 5%.
- A node that has been late fetches no snapshot, but still replays a whole window if the publisher asks it for another's part.
- A new owner of labelled traffic still replays the window for its views, after the result.
- The early variant was not measured on many machines.
