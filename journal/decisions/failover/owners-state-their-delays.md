# An owner states what delay to expect of it

Status: in force, among more than ten nodes. Faults are noticed a little sooner than in 0.6.0, with fewer wrong takeovers. A machine that really stalls often is still borne for long.

## The problem

[On forty machines](../../measurements/forty-with-light-senders.md) claims came after 0.5 to 1.2 s of silence. A standby bore four times the slowest recent reply of any node but the owner.
We logged the parts of that patience on five one-core nodes. In quiet windows no reply took over 55 ms. But one node that had restarted, or woken from a pause, made its watchers bear 0.85 to 1.6 s of every owner for twelve seconds. Its replies were late in the network's threads, so the standbys' own loops were not the cause.

[More standbys](one-log-for-each-heir.md) make that worse at both ends. Each watches more nodes, and a result waits for the most patient of them, while the rashest takes a live owner's log.

## The method

[RoughMachines.java](RoughMachines.java) runs sixteen simulated machines with 105 logs for 200 s. Each stalls once a second, for a log-normal time around a median of its own, and twice as long in a close. Every 20 s one pauses for 4 s.
*Noticed* is the median time until all of its logs are claimed. *Wrong* counts the other seconds with a takeover. The stalls are our invention, so only the order of the rows means much.

## The options

Two seeds, with a median stall of 45 ms, and counting the first twelve seconds too:

| Each standby estimates by itself | Wrong | Noticed, ms |
|---|--:|--:|
| 0.6.0 | 6 | 950 |
| Its detector, with the wider lines | 13 | 1,270 |
| The owner's own record, kept between about the others' median and their slowest | 18 | 675 |
| [The greater of its own record and the others' upper quartile](standbys-estimate-alone.patch) | 16 | 720 |
| The greater of its own record and the others' slowest | 11 | 1,500 |

**A quick model with arrays had promised a third of the wrong takeovers for the fourth row, and was wrong.** It gave every standby a full record of a fixed set of nodes. The simulation showed two things that it lacked.
A standby that has just joined a line has no record of the owner. And a node with more logs than the mean stands by for nothing, so it had measured nothing.

So the owner now measures, always, and sends one figure in each reply to a heartbeat: its own worst delay, or that of the nodes around it. All its standbys then wait equally long, unless they have been late themselves.

| The owner states | 25 ms: wrong | Noticed | 45 ms: wrong | Noticed |
|---|--:|--:|--:|--:|
| **Seeds 1 to 4** | | | | |
| 0.6.0 | 8 | 630 | 13 | 970 |
| Its detector, with the wider lines | 8 | 710 | 18 | 1,385 |
| The others' median | 7 | 410 | 11 | 730 |
| The same, and its own delays of 22 s, not 12 | 5 | 455 | 15 | 835 |
| The same, of 32 s | 5 | 500 | 13 | 890 |
| The others' upper quartile | 9 | 445 | 10 | 855 |
| **Seeds 11 to 16** | | | | |
| 0.6.0 | 15 | 535 | 18 | 1,030 |
| The others' median | 16 | 430 | 24 | 780 |
| **The others' upper quartile (chosen)** | 9 | 500 | 14 | 970 |

We first chose the median by the first four seeds. New seeds showed more wrong takeovers than in 0.6.0, so that choice had been luck. Over all ten seeds the quartile has 42, the median 58, and 0.6.0 has 54.

Among ten nodes or fewer a standby still estimates by itself. One other node's stall is all the warning there is (`machinesThatStallInTurnsLoseNoLog`), and an owner's own record would excuse a bad link. But an unready node no longer excuses a ready one.

## On forty machines

The build with the median, and then 0.6.0, ran on the same machines at 150 M events a second.

| | Silence before the claims of three faults | Live owners that lost logs |
|---|---|---|
| 0.6.0 | 403 to 608 ms | none |
| The median | 401 to 423 ms | two |

The owners had stated 35 to 73 ms, so the timeout itself decided. One live owner was silent for 600 ms at a step in the rate, and had stated 128. The other was being stopped for 65% of the time.
The quartile was chosen after that run, and has not run there.

## What stands in the way

- A stall of the whole machine looks like its death. With the same evidence, less patience means more wrong takeovers, as the rows show.
- Heartbeats are 100 ms apart, so a stall is measured up to 100 ms too short.
- To hear an owner's entries arrive would be a second sign of life. It was not built, since a host's stall and a full tunnel hold up both alike.
- A takeover from a slow but living owner, just before a close, may cost more than it saves. Its heirs get no snapshot.
