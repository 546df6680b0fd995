# Work follows capacity

Status: overturned. Probes and late parts told a node that it was late, and it earned logs back one window at a time. Later: [it measures its backlog and its load](knowing-the-backlog.md).

## The problem

Every result waits for the slowest owner. A very slow machine misses heartbeats and is replaced within a second, but one that is a little too slow kept its logs.
These are early measurements of 0.5.0, with five one-core nodes at 5 M events a second, one run each:

| One owner is left | The next results, s | Its first log moved |
|---|---|---|
| 0.25 of its core, by a hog | 0.54, 0.55 | within 1.6 s, as a failure |
| 0.5, by a hog | 1.6, 2.35, 0.49 | after 19.5 s |
| 0.35, by a hog | 1.25, 1.72, 0.43 | after 18.8 s |
| 0.35, by a quota | 8.0, 5.0, 6.4, 11.3, 7.6, 4.2, 3.9 | never |

The publisher asked every ten seconds [how busy each machine was](slow-machines.md), wanted two such rounds, and the move then waited for the result that the machine delayed. Under the quota `/proc/stat` showed the slow machine as the idlest.
[On forty machines](../../measurements/where-the-time-goes.md), two lost their processors only during the close, and made every result take 1.5 s.

## The signal

A first prototype had the publisher ask every 400 ms how long batches wait for their receipts, and act from 110 ms. It fired five times on healthy nodes.
So [a patch](late-owners-signals.patch) printed the candidates ten times a second, on four one-core nodes at 1.2 to 3 M events a second, on a busy host.
The first column is the worst of any node in the 20 s before the fault, over five runs. The others are the slow node's worst in the fault's first two seconds. Times are ms, over the last eight samples.

| Candidate | Healthy | Saturated: a quota of 0.35 at up to 3 M/s, and of 0.2 at 1.5 | Slowed, but keeping up: a quota of 0.6, and of 0.35 at 1.5 M/s | Verdict |
|---|--:|--:|--:|---|
| A batch's wait for its receipt | 67 | 329, 469 | 47, 68 | It separates, but includes the other copies. Where a receipt needs every copy, all owners would look equally late. |
| **Mean wait of a probe for the port's and the groups' threads** | 35 | 173, 172 | 20, 19 | Chosen. |
| Its median | 15 | 98, 10 | 14, 15 | A full thread runs long tasks, so waits are either tiny or long. |
| Its longest | 132 | 330, 727 | 43, 28 | One pause of the collector or one close is enough. |
| The wait for a compute thread | 89 | 1, 3 | 0, 3 | It shows only folds and replays. |
| How late the controller's timer is | 5 | 16, 74 | 39, 64 | It shows a quota, but not whether that matters. It is added to the probe. |
| Requests that wait for credit | 0 | 17, 7 | 0, 0 | Sure, but only after half a second of backlog, and slow disks cause it too. |

The probe also counts the round trip to the nearest partner, which covers a slow link. A slow disk moves nothing: the other copies make the quorum, and the next owner would write to the same disk.

**Late parts are the second signal.** On the forty machines at 18 and 37.5 M/s, the median group of the two bad ones had its part after 0.78 to 1.45 s in six windows, against 0.21 to 0.35 s for the median machine.
No other machine was more than 0.38 s behind that. So the margin is 400 ms and a factor of two. Whether their probes were slow was not measured.

## Who decides

| Option | Why not |
|---|---|
| The publisher asks all owners, as before | A round takes up to 2 s in a crowd, and the publisher may be the slow one. |
| Standbys judge, by heartbeats | They would take logs by force, and each would need the owner's other partners' figures. |
| A handicap that each node writes for itself | 0.5.0 would understand it. But it is relative, so a slow node would get its share of any dead machine's logs, and it outlives the process. |
| **The owner compares itself with its partners, and announces a limit** | Chosen. One question in each 100 ms, at any size of cluster. Nothing is written while all is well. |

The first half of the logs goes to their first standbys, which follow them, and not where the plan would have them. The plan evens out after the next result.
Until an upgrade is finalized the limit is not announced, since 0.5.0 would come to another plan. The node is `UNREADY` and declines offers instead.

[Weights](weighted-placement.md) went too. Hot groups that share a node now part only once they make it late.

## What went wrong on the way

Most of this showed in the simulation, where a node has a capacity in bytes of log.

- **A threshold of 60 ms, with no probe counting for over 160,** fired on nodes that were two thirds full and on time. 100 and 300 came next, and were [still too low](#forty-machines-a-cascade).
- **Doubling the limit after lateness** went straight back to the load that had been too much. Now it rises by one, and only a start doubles.
- **Room was first a low mean wait.** A node then passed with one log and was late at the close with two, in 1.5 s. Now its mean and its longest probe must both be about its partners'.
- **The plan gave back the very log that had been shed,** since both took the first in order. While any node has a limit, logs that have moved least now go first.
- **Late parts alone** blamed a node whose senders have no watermarks: 534 ms against 5. Three slow probes must go with them. After a restart of all, two nodes of five still took each other's rough close for their own fault, so one close needs most partners against it.
- **Overloaded partners have good moments,** and took logs in them. A partner now reports its mean of the window if that is worse.
- **A flood on one group moved logs,** which two old scenarios forbid, rightly. A node whose load has just doubled, and is twice any partner's, waits.
- **That load first counted retries.** A slow node gets every batch twice, so it took itself for flooded and kept its logs. Only logged events count.
- **A partner's pause passed for a slow link,** in one random seed of 150. The link is now the shorter of two round trips.
- **A limit that also took logs away** moved those that a starting node had inherited, after the cluster had come to rest. Random seeds found that. It now only keeps further logs from a node.
- **The voters' idle leader took a late node's logs,** and its pause then needed an election and a takeover, for 6.4 s. It takes none now.
- **A gradual return after every takeover** kept logs that are slow to open moving for over a minute. It now follows only a start, or a loss with slow probes.

## Forty machines: a cascade

The first version passed all of that, and on forty virtual machines it was **worse than doing nothing**. Results took 1.4 to 3.3 s at 18 M events a second and 5 to 11 s at 37.5, against 1.4 to 1.9 s before. Nodes shed 56 times, and 300 logs moved.
That was one run, which also had other changes, such as a shorter wait for a silent owner. We had guessed wrong three times:

- **That a wait of 100 ms for a second is rare.** Six nodes shed within a second of each other, just after a close whose last part had come at 1.1 s.
- **That a move is nearly free if the standby follows.** Its 390 clients must still move. In the next windows a node's median part came at 0.6 s and its last at 2.5 to 4.8 s, presumably a moved group's.
- **That first standbys have room.** Some ended with 10 to 17 groups, were late with them, and shed more to the next.

| Rule | First | Now |
|---|---|---|
| Probes must add up to | 0.8 s in eight | 1.5 s in twelve, and those of a window's first quarter count half |
| Late parts move logs | at once | after the result |
| An heir takes | any number | one beyond its share |
| A node that has gained logs | sheds its others | waits 12 s |
| Nodes with a limit | any number | an eighth, and two at least |

The next run on forty machines had nine sheds in all. Results took 1.7 to 2.1 s at 18 M/s and 1.5 to 2.7 s at 37.5, so **the cascade is gone, but nothing is gained there yet**: the median machine's own parts took 0.6 to 1.4 s.
The rules were changed together, so the gain of each is unknown. The price is that a node which is 90% full keeps its logs for as long as its parts are within 400 ms of its partners'.
A scenario now has forty machines of which a quarter stutter at each close, and in which a log costs its heir as much.

## Trouble makes no extra traffic

Each node had up to 10 MB of credit for a group and never under 512 KB, so 39 nodes that carry batches round a slow owner could hold 20 MB at least, against an inbox of 12.5.
Both limits are now divided by half the number of nodes, except on the owner, if clients are led there. That makes 1 MB at least, and 20 MB at most before the first slow answer.
By the whole number, five nodes would have needed two rounds for the backlog of a takeover. These figures are computed, and no run on forty machines has confirmed the gain.

Keeping clients at a slow owner had been tried, and made no result earlier. So they still leave, but return sooner.
The Java client forgives a node that gives a receipt after it was left, and forgets a failure once the node has worked for as long as it was shunned. Before, the shun doubled to 64 s.
The Python and Node clients shunned for 30 s, and now follow a receipt's hint back at once, unless the node fails them again.

## Results

Four one-core nodes had 1.5 M events a second from 2,400 sources, on a busy host. With a quota of 0.35 the results came after 0.88, 0.43, 0.39, 0.47 and 0.37 s, and none was redated. With 0.2 they came after 0.48, 0.46 and 0.46 s, but the standbys had taken the logs first.
Each is one run, with the first threshold of 60 ms. The final rules have not been timed on real nodes under a quota, nor in three zones, nor with twenty nodes.
In the simulation they hold 1.5 s for the first window and 1 s after it, with under 0.1% redated, for quotas of 0.1 to 0.7, hogs that leave 0.1 to 0.35, a slow link, a slow disk, and three slow machines of twenty.

## What is left

- The plan does not know which logs are heavy. With very uneven groups, evening out can bring two hot ones together again, until that node is late.
- A move within seconds of a close seems to make that group wait for its senders. A late node does not yet avoid those seconds.
- It takes about 380 lines more than what it replaced.
- A machine that stays slow is tried again after 12 s, and then ever more seldom. A hog does not show on a node without work, so a try costs two moves.
- A node without logs measures itself only while a partner asks, and never announces a limit. So a slow idle node can be a first standby.

## The rules in 0.6

Every result waits for the slowest owner, so work follows capacity. Ten times a second a node sends a probe the way of a batch: through the threads of its port and its groups, and over the link to its nearest partner, or a typical one if all are slow.
Senders and disks are left out, since any owner would wait for them. It also asks one partner how that one fares, so the cost is the same in a cluster of any size (`Lateness`).

A node whose batches wait also asks the six ready nodes with the fewest logs, wherever they are on the ring. It is *late* only beside others, so a cluster in which all are overloaded moves nothing.

| Signal | It is late if |
|---|---|
| Batches wait | Its last twelve probes took 125 ms on average, and three times as long as those of two other nodes. None counts for over 400 ms, so a stall or two is not enough. |
| Parts come late | Against most of its partners, half of its parts came 400 ms after the partner's and took twice as long, and three or more of its probes were slow meanwhile or it asks for longer intervals. It acts once the result is out. |

A surge on one node alone is given up to 20 seconds to pass, since another machine would do no better with it.
Otherwise a late node offers half of its logs at once, and again if it stays late. Each goes to the node with the fewest logs among those whose probes take under 30 ms, [within two limits](late-heirs.md).
The results log goes first. A log that it has just taken from a late owner stays, so a group that is too heavy for any machine does not go round.
The late node announces the rest as its *limit* (`LogLimit`). A node with a limit gets no logs beyond it, stands by last, relays no parts, and follows no log if it was late. A node that loses a log to a standby has a limit of none.

The limit first rises after 12 seconds, once the node has stayed in touch with the cluster and gets a fair share of a processor. That pause doubles with each relapse, up to 13 minutes.
It rises by one for each window in which, as in the one before, its probes were so quick that they would match other nodes' with another log. A node that was only paused or cut off gets its whole share back at once.

A node that has just started begins at none, and doubles its limit with each such window.
