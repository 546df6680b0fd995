# A node knows its backlog and its room

Status: in force. A node gives logs away when its batches are older than others', or when its processors have no room for the next close. It takes back all that fit, in one step.

## The problem

[On forty machines](../../measurements/forty-with-light-senders.md) one server was 9 to 13 s late and kept its seven logs for 40 s. Others shed in the second in which their late result came out.
[The probes](late-owners.md) waited in the threads' queues, and flow control keeps those short. Each miss had been answered with an exception: late parts, late parts while the node asks for longer intervals, probes under way, less evidence after a cut.
A node also took a log only if its own probes were under 30 ms, which few are after a step in the rate. The logs of that run do not say which of the two kept the seven logs in place.

## The backlog

| Signal | Verdict |
|---|---|
| How far the senders' watermarks trail | Not built. It includes each application's lateness, and one starved machine of the senders has sources in every group. |
| The age of the oldest request that waits for credit | Not built. A node that is slow to read its sockets has none. |
| A batch's age by its stamp, against each session's quickest | Not built. A stamp is off by the delay of the last greeting. That changes with every move, and most on a busy heir, which would then seem behind. |
| **The same, against each connection's quickest** | Chosen (`BatchAges`). It covers both sockets, the network and credit, and not the time before a sender writes. |

The node takes the middle one of at least twelve senders of its own groups. To that come the time that its threads need to catch up, and the wait for copies, but that only while the threads are slow too. Senders without stamps show nothing, so a quick one of the last round trips to other nodes is the least that counts.

## The backlog alone comes too late

We expected this one signal to do. It did not. Ten one-core nodes had 3 M events a second from 6,000 sources, and a real-time hog took half of two cores. This is one run, with the backlog as the only signal.

| | A healthy node | Beside the hog |
|---|--:|--:|
| A batch's wait until it is read, in mid-window | 3 ms | 3 to 9 ms |
| The whole backlog, in mid-window | 8 to 9 ms | 12 to 19 ms |
| Its highest mean, in a close | 13 ms | 80 ms |
| Processors busy, in mid-window | 22 to 38% | 69 to 79% |
| Its last part was ready after | 0.22 to 0.34 s | 0.39 to 0.89 s |

Nothing moved, and the results took 1.07, 0.80 and 0.87 s, against 0.37 to 0.52 later in that run. **A queue forms only at the close, when a move no longer helps.**
A close brings about a quarter of a second's work at once, so it takes roughly 0.25 s × busy / idle. That gives 0.12 s at a third and 0.75 s at three quarters, which fits the table. So the second signal is the load.

| Load | Verdict |
|---|---|
| All that is not idle | Not tried. Compilers filled the cores of cold nodes and of heirs for many seconds, and a reader can. |
| What others take, plus the threads of the port and the groups | Those threads are only 40% of a node's use. Beside the hog that made 58 to 61%, and one node of three shed. A publisher that did not made its result take 1.43 s. |
| **What others take, plus the node's own use up to 2.5 times those threads'** | Chosen. It fired 1.7 to 2.7 s after a hog began. |

It is set against all that is busy on the other nodes, so nodes that share processors find none roomier. It is scaled down to the typical node's events, since a heavy log would crowd any machine.

## The states

`Shedding` has five: keeping up, crowded, behind, handing over and settling. `LogLimit` has five: sharing, starting, away, resting and recovering. [The design notes](../../../docs/design/failover.md#a-late-owner) have the thresholds.
Three rules of 0.6 remain, because their scenarios fail without them: a surge on one node is given time to pass, an heir first goes back to what it has carried, and an inherited log is the last to go.

## What went wrong on the way

- **Half a second of backlog was enough at first.** On real nodes a compiler or a burst from the senders causes that, and each such peak cost half of a node's logs. A tick now adds at most 200 ms to the mean, so it takes 0.8 s. That let a machine pass which is slow only in the close, so there a tick adds twice as much.
- **The results log went round five nodes in 40 s,** since it was always the first to go and each new publisher is cold. Inherited logs now go last.
- **Cold nodes passed logs among themselves** while all were 77 to 100% busy. A node that is two thirds busy now takes logs only from one that is a second behind.
- **A fixed third was too little** beside a hog that leaves 0.4. One node went from 7 logs to 4, 2 and 1, through a late close. The number now follows from what was taken in the last 0.75 s.
- **A node that had lost all its logs came back by way of one.** Meanwhile two others were 1.2 s behind for 8 s, since every taker had reached its bound. It now remembers what a log needs, if neighbours were the cause. Without that condition, a machine that stays ten times too slow was offered 11 logs, where five are allowed.
- **Room was first judged just after a result.** All loads then hold the close, so a node without logs beside a hog seemed no busier than the others. It is now judged in mid-window. That first meant the middle of the next window without a result, which never comes if a long grace makes each result take 8 s. It now goes by the clock.
- **A second cut followed the first after 1.1 s,** while the backlog was already shrinking. A node is now not judged while that goes on.
- **One stall of 1.8 s passed for crowding,** and so did two hot groups, 50 s after they had come to rest.

## Results

Each line is one run of `scripts/tail`. "Before" is the same code without this change.

Twenty one-core nodes had 6 M events a second from 12,000 sources, on a quiet host with 32 cores. Three fell to half speed 5 s before the first close. These runs had the first version, and the answers were checked.

| Fault | Build | Results, s | Redated | In the cold start before them |
|---|---|---|--:|---|
| Hogs | before | 1.25, 0.89, 0.98 | 0 | a partial result, and five nodes or more had a limit |
| Hogs | after | 1.05, 0.69, 0.59 | 0 | no partial result |
| Quotas | before | 1.13, 1.11, 0.87 | 0 | a partial result, and six nodes or more had a limit |
| Quotas | after | 1.26, 0.81, 0.89 | 0 | no partial result |

So the 2.1 s and 8% of 0.6.0 did not show here, with either build.

Ten one-core nodes had 64 groups and 8 M events a second, on a busy host. Hogs that leave 0.4 came to one node, then to another, and then to two. The answers were not checked.

| Build | Results from the first hog on, s | Moves in 90 s |
|---|---|--:|
| The number of logs follows the load | 0.61, 0.73, 1.06, 0.63, 1.78, 0.76 | 42 |
| Room is also judged in mid-window | 0.51, 0.60, 0.65, 0.70, 0.78, 0.89 | 40 |

Four nodes that each give seven logs away, and two that take them back, need about that many moves.
With the final code, ten such nodes had 3 M events a second, and a quota that leaves 0.4 came to one node and then to another. Each shed within 2.3 s, seven results took 0.37 to 0.66 s, and five logs moved.
Eight nodes at 9 M events a second have no room for such hogs: the first version took up to 5.0 s there, and the old code 7.8 s.

## On forty machines

Forty servers of four cores took 150 M events a second, through a doubling of the rate and four faults. This is one run of each build on the same machines, and the builds differ in much other work.
Sixteen of 18 results came within a second, against ten with 0.6.0. The two others took 2.5 s each, and 217 logs moved. The run led to five changes, none of which it measured:

| Seen | Change |
|---|---|
| A server that ran 35% of the time looked 47% busy. It shed after 3.0 s, two seconds before the close, and its last three groups took until 2.4 s. | A sleeping thread adds up the time in which the process stands still (`Standstills`), and idle time of that kind counts as taken. Stopped for 65 ms in each 100, a test program measured 0.63 to 0.77. |
| After the doubling, a node shed 1.1 s into the close. The group that it kept longest closed at 1.5 s, and one that it gave away at 2.4 s. | In a close, logs move only from 2 s of backlog or delay. |
| Four nodes gave half of their logs away for a backlog that had just ended. | The last two measures must show it too. Otherwise it costs as much as crowding, after the result. |
| Four nodes went from 7 logs to 4, 2 and 1, which hardly changed their load, since most of it was the host's. | With two thirds of a share or less beside such a neighbour, the load must be ten points higher. |
| A paused node took itself for slow, since one measure of 5 s stood for several ticks. | A measure stands for no longer than the last took to gather. |

Two thirds of the sheds were for crowding, mostly at 67 to 75% busy. Were they needed? In the run of 0.6.0, which does not shed for that, a machine's busiest 2.5 s in mid-window foretold its close like this. Machines with an injected fault are left out.

| Busy | Closes | Its middle part came over 0.3 s after the middle machine's |
|---|--:|--:|
| Under 55% | 489 | 0 |
| 55 to 65% | 61 | 7 |
| Over 65% | 45 | 9 |

So four of five such sheds are in vain, and nothing that we measured tells which. But a window has about three such machines, so without shedding every other result would wait for one. **The tail is bought with moves:** 0.6.0 made 117 in its run, and the faults need about 55.
A node with seven logs now gives two away for crowding, and not three. That should bring it from 69 to 60% busy, by an estimate of 4.5 points for a log.

## On forty machines without room

A second cluster had slower machines and busier hosts, and a mean server had 1.3 to 1.7 of its four cores idle. It ran with the changes above. This is again one run of each build.

| | Results within 1 s, of 18 | The middle one | The worst | Moves | Sheds |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 0 | 7.2 s | 12.2 s | 244 | 80 |
| This | 5 | 2.9 s | **18.9 s** | 325 | 112 |

Four results in a row took 13 to 19 s, from the loss of a machine's power on, and that is worse than 0.6.0. The nodes now knew that they were behind, and had nowhere to go: 16 to 18 of the 40 had a limit, and the typical other node was 75 to 80% busy.
The machine that was last in two of those windows had just lifted its limit, with two logs. Thirteen seconds later it had nine, and could then give away only one at a time.

## What stands in the way

- **Shedding does not stop when the cluster has no room.** Each limit fills the other nodes, which then shed too. Three things were not tried: a bound on what all nodes together may give away, letting a node with a limit take logs while it has room, and bounding an heir by its own measured room and not by the mean.
- **A hog needs two seconds to show, and a move one more.** One that begins in a window's last three seconds still delays that result.
- **Logs move nearly twice as often as in 0.6.0,** about one a second on forty machines. Hosts take a core from a machine for some seconds, and a log is a seventh of its work.
- **Standbys often take a hogged node's logs first,** after 400 ms of silence. Handing over adds to that, since it makes all its snapshots at once. The collector's pauses explain only 140 ms of it.
- **Cold nodes differ by chance.** One that is a second behind still sheds to another that has just had a quiet moment.
- **A node that has just started still doubles its logs,** and needs four windows for its share.
- A sender with more connections than all others of a node could make that node shed, by false stamps. The pause after each relapse bounds the moves.
