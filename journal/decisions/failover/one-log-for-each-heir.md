# One log for each heir

Status: in force. As many machines stand by for an owner as it has logs. Heirs end at most one log above the mean, rounded up. Logs still churn, since late nodes shed often.

## The problem

[On forty machines](../../measurements/forty-with-light-senders.md) a paused machine's seven logs went to three partners. Two then had nine, and one got a tenth in the next fault and held its result up for 4.8 s.
The four partners were chosen when a machine had four logs.

## The options

| Option | Verdict |
|---|---|
| First places go to the emptiest machines anywhere | Not built. It alone keeps every heir within one log of the exact mean. But of 39 machines 16 have six logs, and after one fault 9. Those would follow 16 and then 28 logs each, just before every close. |
| Choose the heir when the fault comes | Not built. It would have no snapshot, and a fault at a window's end is the case that counts. |
| Partners inherit, and pass logs on at once | Not built. That is two moves in the close. |
| **The nearest machines, as many as the owner has logs; one with more than the mean is passed over** | Chosen. An heir may have eight where the mean is 6.8. If the dead machine stays away, the plan evens that out after its session has ended. |
| Deal by load, with an inherited log counted twice | Built first. A machine with few logs became first in line for two or more of every neighbour's. One such node spent 100 of 250 ms on following them, shortly before a close. Now each gets one before any gets two. |
| The further heirs hold no copy | Not built. Pairs that can stop a log would stay as they were, but each window's following would read over new connections. |

The plan's targets are those of 0.6.0, so a mixed cluster agrees on them and no log goes to and fro. The lines widen only in format 12.
Without that gate, the old line could consist of new nodes and the new line of old ones, and then nobody would stand by.

The bound on a node that relieves a late one is now the mean plus one too, which is eight of 257 logs on forty machines, and was nine.

## What it gains

Eleven one-core nodes had seven logs each and 6 M events a second. One node paused at a window's end, and its neighbour lost power at the next. Answers were not checked, the host was busy, and each row is one run.

| | Fullest node after each fault | Results, s | Moves |
|---|---|---|--:|
| 0.6.0 | 10, 13 | 0.78, 1.13 | 26 in five windows |
| The first version, which dealt by load | 8, 9 | 0.96, **1.67** | 25 in five |
| Later code, with the lines of 0.6.0 | 10, 12 | 1.06, 1.18 | 21 in four |
| The same code, with these lines | 8, 9 | 1.11, 0.88 | 15 in four |

So the spread is even, but these nodes were only two fifths full, and a first fault is no quicker. Each heir runs that code for the first time, and the result waits for the slowest of seven, not of three.

On forty machines at 150 M events a second, the three faults' results took 0.68, 0.74 and 0.72 s. 0.6.0 took 0.83, 0.99 and 1.08 s on the same machines. That build had many other changes.
Every heir got one log, and 16 of 18 ended with eight. Two ended with nine, when five nodes had a limit and the others' mean had just passed seven.

## What it costs

- **A further heir is as quick as a partner.** In the last row's first fault, three partners fenced their logs in 225 to 287 ms, and four further machines in 154 to 390. The means are equal. It holds a copy as any first standby does.
- **Links.** A machine with seven logs has eight, not four. In the last two rows a node had 3,260 TCP segments a second against 3,070. Its threads for storage took 69 ms a second against 58, while those of the groups, which do the same work, took 61 against 56. So that is about 0.5 to 1% of a core.
- **More pairs of machines share a log.** Members lie up to six places apart, not four. By arithmetic that is up to 31% of the pairs among forty, and was 20%. The expected number of logs that two failures stop is the same.
- **Many standbys disagree more.** With the detector of 0.6.0, faults were noticed later and wrong takeovers rose. [The owner now states its delays.](owners-state-their-delays.md)

## The lines must stand still

We had thought a change of the first standby harmless, as it was among five nodes. Logs were dealt in their order to machines in the order of their loads, so any move nearby shifted all pairs.
On the forty machines, a late node's gifts in a window's last 2.5 s made the new first standbys fetch 57 to 163 snapshots more, in seven of 22 windows. One machine loaded thirteen from a second before the end on, and needed 1.4 s for a fence meanwhile. That result took 2.5 s.

Logs and heirs are now paired by a hash of their names, the best pair first. When a node gives three logs away, 22 first places change where 79 did (`HeirsTest`). About ten must.
To freeze the lines before the close was not built: nodes would freeze with different views, and then none might be first.

## The idle leader

Among five machines the voters' leader has no logs, and was never first in line. So three heirs shared four or five logs, or two shared six while a restarted node was unready.
[A patch](leader-takes-second-logs.patch) let it take what would be another heir's second log.

| Five nodes; each cell has a run's faults, in seconds | 0.6.0 | The leader takes a second log |
|---|---|---|
| One core each; 9 M events/s, and 11 M with the patch | 2.43, 1.16, 2.61 | 1.92, 1.09, 1.16 |
| Two cores each, 22 M events/s, checked, in turn on a quiet machine | ran out of time | 1.07, 2.42 |
| | 0.82, 0.94 | 0.94, 1.29 |
| | 1.87, 9.02 | 0.91, 1.05 |

It helps heirs that are full. But on two cores the leader's one group was the last or next to last in all three faults in which it had one: once after 986 ms, where the other heirs took 425 to 540. Presumably its code is cold.
So it takes only what would be a third log. That rule itself was not timed.

## What stands in the way of one second at 22 M events/s

The goal is missed in the worse of two faults: 1.05, 1.29 and 2.42 s above. Those runs came before the JIT was paced and the close shortened. Their steps, without the worst fault, in ms:

| Step | Takes | Waits for |
|---|--:|---|
| The claim sets out | 140 to 260 after the end | 300 ms of silence |
| The fence | 60 to 390 | five requests to the voters and two syncs, on full processors |
| The rest of the replay | 3 to 140 | |
| The close | 80 to 450 | the last client, and the backlog |
| The part, and the result | 70 to 280 | |

- **No one place is hot.** On one core the survivors were full for one to two seconds. The compilers took 30% of that, the groups 20%, and the sockets 17%. No method had 2%.
- **Clients set a floor of about 0.6 s.** At 10 M events/s on two cores, half of a group's clients had reached the heir after 355 ms, and the last after 505. That result took 0.62 s.
- **A first fault is slow in the load's process too.** In the same run's first fault the last client came after 1,020 ms, and groups that had not moved closed after 800 to 920.
- **We blamed the collector, wrongly.** On one core it paused most heirs in the takeover's second. Its log on two cores showed only the usual young collections, of 10 to 35 ms.

## What is left

- **Logs still churn.** The forty machines made 217 moves in 190 s, and 0.6.0 made 118. Takeovers were 27 of those, and about 15 evened the spread out. The rest were late nodes' gifts and their way back.
- An owner that is slow but alive may be too slow to give a snapshot. Its heir then replays the window, which took 1.4 s.
- One heir of an offer waited 0.7 s for the last entries, with idle processors. It may have asked the late owner's copy first, but the logs do not show that.
- Two neighbours that fail at the same moment share their heirs, which then get two logs each.
