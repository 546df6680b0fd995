# What the voters cost an idle cluster

Status: in force. Seven changes save a quarter of its wake-ups. The aim of 0.1 cores is missed.

## The problem

An idle cluster of 0.3.0 took 0.29 cores and woke 3,800 times a second, and five voters added to that. The aim was 0.1 cores. **It is missed by far.**

## Method

Five nodes, all voters, with default settings and no load, shared three cores of a busy machine. Each thread's time and wake-ups were read from `/proc` over 20 s, from 30 s after the cluster was well. Each variant ran once.
The code is still cold then: the JIT alone took 0.26 to 0.31 cores, which the table leaves out. So these figures cannot be set beside those of 0.3.0.
Threads that no change touched differed by up to 30% in CPU from run to run, but by under 6% in wake-ups. So trust the wake-ups.

| With, in addition | Wake-ups a second | Cores | The threads that it touches |
|---|--:|--:|---|
| Nothing | 7,738 | 0.85 | |
| 1, 2, 3 and 4 | 7,060 | 0.69 | 1 to 3: sockets and probes, 2,682 wake-ups and 0.35 cores to 2,158 and 0.24. 4: leader and followers, 478 and 0.037 to 327 and 0.023. |
| 5 and 6 | 6,481 | 0.67 | sockets, 2,056 and 0.21 to 1,494 and 0.20 |
| 7 | 5,743 | 0.76, in a run whose untouched threads took 20 to 30% more | the five busiest threads of sessions, 1,266 wake-ups to 759 |

1. **Two followers probe each other once a second** while all is well. A leader's links are still probed ten times a second, and so is any link with a late probe. Among five that is 92 padded probes a second in place of 200.
2. **A serving voter asks one other voter at each poll,** in turn. That is 20 questions a second in place of 80, and the same for each voter among three or five. What it knows of one voter is up to a second old, where it was a quarter.
   It is in touch with a quorum at least every half second, so the five seconds after which its proof ends may come a quarter of a second sooner, and never later.
3. **The voters' addresses are kept.** Each probe and question checked every voter's id and host against two regular expressions again, which was 2% of a profile.
4. **ZooKeeper's tick is 200 ms,** so the leader pings ten times a second and not twenty. A follower still leaves after 500 ms of silence, so a leader may now stand still for 400 ms without any risk, where it was 450.
5. **Small requests all leave from one thread,** which wakes once for a round of heartbeats.
6. **An answer counts as a sign of life.** The answerer used to send a heartbeat after it every 200 ms, in a packet of its own.
7. **A session with the node's own voter sends no heartbeats,** since that server fails only with the node. A session that finds another server first waits up to 200 ms for its own.
   The first version changed nothing: it compared an address that was looked up with one that was not. The threads of sessions still wake 759 times a second. We did not count how many sessions ended at their own voter.

Changes 1 to 3 were measured only together, and so were 5 and 6.

## Not built

- **Moving a session to its own voter later.** A write that is under way would fail, and a failed write costs a group its writer.
- **Fewer polls of the time,** now four a second to each voter. The bound on what a wrong clock source can do, and a starting voter's wait for a node that has kept the time, both rest on that rate.

## What is left

In the last run, the sockets between nodes woke 1,482 times a second, the control loop 772, the logs and storage about 1,000, and the groups 273. A wake-up cost about 130 µs there, so their number is what counts.
At that price 0.1 cores allow 150 for each node, which is ten rounds of heartbeats and little else. That needs one thread that owns both the timers and the small sockets, and one message to each node in a round.

## A race that showed

`BranchTest.aHandoverInADrillThatListsOnlyThreeOfFiveMisleadsNoRealVoter` failed once, because founders that were stopped at once had not yet saved their seats. That took up to 600 ms after they first served.
Closing a session used to sleep for 100 ms, which presumably hid it until [sessions moved to Netty](../storage/forgotten-bytes.md). A voter now saves its seats as it stops.
