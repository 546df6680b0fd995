# A client stays with an owner that is only slow

Status: in force. After a silence the Java client asks the next node who owns its group, and sends nothing twice until that changes. A node that is behind announces longer silences to all three clients.

## The problem

Forty 4-core VMs had 100,000 senders. As the rate rose from 75 to 112 M events a second, a few VMs lost two of their cores to their hosts. Results then came 12 to 16 s late, and later 18 to 52 s, although the mean server had a core idle.
Packets between nodes rose from 280 a second on each to 2,000 and more. One node sent its clients 4,100 packets for 700 that it got.

Two rules made trouble into traffic:

1. A client that heard nothing for 250 or 400 ms moved to another node, and sent its batches again. That node forwarded them to the same slow owner, and so did it with all later ones. The client shunned the owner for 4 to 64 s, unless a late receipt came from it first.
2. A node told each waiting client every 150 ms that it was held, however long the wait. It told them nothing once the group had given no answer for 500 ms, which set the first rule off for all of them.

**We guessed wrongly that the second copies were the load.** The servers' bytes rose by 40%, but the rate had just risen by half. And the cluster went on saving all that was offered, up to 147 M a second. Only its results were late.

| Seconds | Saved, M/s | Senders' bytes for each event | Servers' bytes for each of those |
|---|--:|--:|--:|
| 50 to 60 | 75 | 14.8 | 7.5 |
| 70 to 90 | 115 | 12.4 | 9.0 |
| 100 to 140 | 147 | 11.7 | 9.3 |

Larger batches take fewer bytes for each event, and may hide some second copies. But what grew is the traffic between servers: forwarding, and the replays of logs that moved. These counts cannot tell the two apart.

## The options

Only the last two were built.

| Option | Judgement |
|---|---|
| Longer timeouts while a node is short of room | At peak every node is, so every takeover would be slower just then. |
| Send one batch through the standby, as a probe | Most clients have only one or two unsettled. |
| The standby calls the clients when it suspects the owner | It would be earlier than the claim. But standbys on these VMs suspected healthy owners, after stalls of their own. |
| Let both sides reckon the gaps between notices by one rule | Three clients would have to mirror the node's state. One number in the receipt is simpler. |
| **Ask the standby who the owner is** | chosen |
| **Announce the next silence** | chosen |

## How it works

A silence is noticed as soon as before, and the client connects to the same node as before. But it sends a [question](../../../docs/design/binary-protocol.md#asking-for-the-owner) of a few bytes. That node answers from its view, and looks again every 10 ms for five seconds.

| What comes next | The client |
|---|---|
| Its own node speaks | stays, and keeps the spare link for 30 s |
| The other node names itself, or no owner | moves there, as before |
| It names a third node | goes straight to that one |
| It does not answer | asks another |
| Nothing, for four timeouts (1.6 s), or for 4 s if its node had asked for longer intervals | moves, since its own link may be at fault |

Each new silence asks again, since the spare may have failed meanwhile. A node that does not offer form 6 gets no question, and neither does any from a client that is told not to discover nodes.

A node allows itself a silence of half the time that the last receipt took, and adds to that each silence that ends in a notice. The least is 150 ms and the most 2 s. So receipts within 300 ms change nothing, and a batch that is held for 5 s gets 6 notices and not 33.

## On forty machines

The same hosts ran each version once, in steps of rate. Each cell gives the seconds until all nodes showed a window's result.

| Rate | Before | With both changes |
|---|---|---|
| 37 M/s | 1.3, 0.9, 1.1 | 1.2, 3.1, 1.6 |
| 75 M/s | 1.5, 3.4, 2.9 | 2.0, 2.1, 0.7 |
| 112 M/s | 4.6, 4.5, 12.2, 5.4, 3.6, 0.8 | 3.5, 4.5, 1.7, 1.1, 1.5, 0.8 |
| 150 M/s | 3.9, 24.4, and four that were not shown in the record | 3.8, 4.8, 6.4, 3.3, 4.8, 5.7 |
| Packets a second from other nodes, in the last 30 s | 3,100 | 405 |

The target of a second is far off in both. Most of what is left is the wait for senders, whose own VMs were slow.

## What it costs

- A client whose own link to a healthy owner fails is 1.6 or 4 s late, and not 0.4. Its window's result waits for it.
- A dead owner's batches reach the standby just after its claim, and no longer before it.
- The failure of a node that was behind is noticed up to 1.85 s later.
- A scared client holds a second connection for 30 s.

## Not measured

**Whether a takeover is as quick as before.** In the client's simulated time, all batches are at the successor within 10 ms of its claim. Real nodes ran only the former code to the end, on a busy host: four one-core nodes, 1,500 senders, 3 M events a second.
There a paused owner's window came after 2.2 s, and one whose owner lost power after 1.7 s. Each fault, with the way back, cost about 1,500 moves and 4 to 5 MB of second copies, beside 130 MB of first ones in ten seconds.

What each of the two changes gains by itself, and any of it with TLS. The simulation has senders of its own, which neither ask nor hear notices, so it does not cover this.
The Python and Node clients bear the announced silences, but still leave a silent owner.
