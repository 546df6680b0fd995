# Where the time goes on forty machines

Status: a measurement.

## The question

One host cannot make the target's load: 150 million events a second from 100,000 sources take about 80 cores for the senders alone.
At that size, which step between a window's end and its result takes the time, and do the machines compute, send or wait meanwhile?
Forty servers and forty senders with four cores each are the smallest cluster that can say. The rate rises in steps on warm nodes.
No machine is replaced, whatever its speed.

The nodes log each step of a close (`Steps`), `scripts/scaling/threads` samples each machine's processors and threads, and `scripts/scaling/phases` makes the tables.
A window *closes* in a group when its senders are done. It is *sealed* when that is durable, and *summarised* when the group's part is ready.
The publisher has *gathered* it when all parts have come, and each node has *shown* it when it can answer a reader.

## The limit

These costs were measured on such VMs without Magpie: 2.3 ns for each byte in or out, 16 µs for a small packet, a round trip of 2 ms, and a sync of under 1 ms. A VM can use about 3.3 of its four cores.
A batch needs two packets and 6.4 µs of reading and answering. An event needs 5 bytes from its client, which its owner sends to three other copies, so a mean machine moves 35 bytes for each. We allow 20 ns for counting it twice.

- **Work.** At 3.75 M events and 5,000 batches a second, a machine needs 0.19 cores for batches and 0.38 for events. That is 0.57 of its 3.3.
- **Time.** At a window's end each of a machine's 2,500 sources sends one last batch, with a quarter of a second's events on average. That is 190 ms of work, or 58 ms on 3.3 cores.
  Five round trips, two syncs and two levels of merging add about 25 ms. So **a result could come after about 0.08 s.**

## Before the work on speed (df8d6def, seed 6601)

This is the data path of 0.5.0. There were 40 servers with 256 groups, 48 senders, 100,000 sources and 10 million merchants. It is one run, with steps of 30 s, and its answers were not replayed.
The servers' speeds at a fixed piece of work differed 3.2-fold. Times are seconds after the window's end, for half of the machines, 90% and the last. Each column is one window, and the first two are the middle one of their step.

| | 18 M/s | 37.5 M/s | 75 M/s, the best of six | 150 M/s, the first |
|---|---|---|---|---|
| Saved a second | all | all | all | 106 M |
| Closed | 0.15, 0.20, 0.56 | 0.15, 0.23, 1.58 | 0.30, 0.42, 0.64 | 11, 15, 35 |
| Sealed | 0.22, 0.31, 1.02 | 0.23, 0.34, 1.60 | 0.41, 0.68, 0.76 | 12, 21, 36 |
| Summarised | 0.22, 0.34, 1.36 | 0.24, 0.37, 1.60 | 0.41, 0.71, 0.78 | 12, 21, 36 |
| Gathered, by the publisher | 1.52 | 1.67 | 1.25 | not within 45 |
| Merged, by the publisher | 1.57 | 1.72 | 1.45 | |
| **Shown** (the limit is 0.08) | **1.59**, 1.60, 1.62 | **1.74**, 1.74, 1.79 | **1.56**, 1.67, 1.88 | |
| The step's other results | 1.66, 1.42 | 1.49, 1.87 | 5.2 to 15.1 | |
| Receipts: typical, slowest 1% | 0.06, 0.22 | 0.07, 0.18 | 0.09, 2.0 | 1.1, 22 |

A mean server's four cores, from the window's end until 90% had summarised, and in brackets over the whole step:

| | 18 M/s | 37.5 M/s | 75 M/s, the last 30 s | 150 M/s |
|---|--:|--:|--:|--:|
| Magpie computes | 1.29 (0.59) | 1.08 (0.53) | 0.99 (0.87) | 1.18 (1.19) |
| of which the compilers | 0.57 (0.18) | 0.29 (0.07) | 0.10 (0.07) | 0.09 (0.09) |
| Magpie's system calls | 0.37 (0.21) | 0.38 (0.22) | 0.41 (0.38) | 0.45 (0.45) |
| Sending: the tunnels and the kernel | 1.22 (0.98) | 1.29 (1.02) | 1.46 (1.41) | 1.39 (1.44) |
| Waiting for the disk | 0.02 (0.03) | 0.03 (0.03) | 0.03 (0.03) | 0.03 (0.03) |
| Taken by the host | 0.35 (0.29) | 0.35 (0.33) | 0.31 (0.27) | 0.40 (0.44) |
| Idle | 0.75 (1.88) | 0.87 (1.86) | 0.78 (1.03) | 0.53 (0.44) |
| Magpie's threads that wait for a core | 4.9 (1.1) | 4.7 (1.0) | 5.6 (4.2) | 7.4 (8.1) |

**Up to the 90%, machines are busy, and mostly with packets.** A close is a burst that fills every machine for a fifth of a second, even at an eighth of the target. Sending and system calls take more of it than computing does.
They cost 1.2 cores at 18 M/s and no more at twice that, so they go by the number of batches. The disks do not matter.

**The tail is three to four times as long as the rest, and it is a slower machine.** In all six windows below 75 M/s the last one was one of the same two servers. Their hosts took 1.0 to 1.9 of their four cores during the close, against 0.35 on average, and ten to thirteen of their threads waited.
The test of speed at the start did not find them: both were faster than the median. After a minute they still had five groups each, of six or seven at first. Up to 0.5 s more passed until their parts had reached the publisher.

**From 75 M/s on, trouble makes work.** The step from 37.5 M/s put the cluster 15 s behind, although it later carried that rate with a core idle. Meanwhile nodes refused batches, a machine moved a quarter more bytes for each event, and the control thread took four times as much.
In that overload the last machines were mostly those with seven to ten groups, so they had more work.

So, in order: move work off a late machine within a window; send fewer packets for each batch; divide credit so that a backlog is not sent twice; and make events smaller.

## With form 6, standbys that follow, and late owners

Each run had fresh VMs, the same shape and the same steps. The answers of these two were not replayed. Times are the results' in seconds, for each window of a step.

| Build | 18 M/s | 37.5 M/s | 75 M/s | Saved at 150 M/s | A server's cores at 75 and 112 M/s | Taken by the hosts |
|---|---|---|---|--:|---|--:|
| Before (above) | 1.7, 1.6, 1.4 | 1.5, 1.7, 1.9 | 1.6 to 15 | 92 to 106 M | 2.5 to 3.0; 3.0 | 0.3 to 0.5 |
| d60cd222, seed 6602 | 3.3, 1.8, 1.4 | 4.9, 10.9, 8.1 | 22 to 49 | 118 to 144 M | 2.3 to 2.7; 2.6 | 0.4 to 0.7 |
| 8a93c7c7, seed 6603 | 2.0, 1.8, 1.7 | 2.7, 1.4, 1.7 | 5.5 to 22 | 130 to 138 M | 2.0 to 2.5; 2.4 | 0.4 to 0.5 |

**The first of them was worse than doing nothing,** although it had passed every test and every run on one host. Three mechanisms fed each other:

- A node gave up half of its logs once its batches had waited 100 ms, which is ordinary on these machines in any close. The logs went to one or two partners, whose batches then waited. There were 56 such sheds and about 300 moves.
  A move is dear here, since some 390 clients are forwarded and then reconnect, and a new standby replays. [What changed](../decisions/failover/late-owners.md) left 5 sheds and 35 moves in the next run's first 90 s.
- Standbys claimed a log after 300 ms of silence, and busy VMs are silent for that long. They now [hurry only where replies have been quick](../decisions/failover/quick-takeover.md).
- Each client rebuilt its list at each of sixteen pieces, so some of the senders' machines were full.

**In the second, the last ones were waiting for others.** Half of the machines closed within 0.1 s of nine tenths, at 0.6 to 1.4 s and later at 3.5 s, with over a core idle. That is the mark of senders that all groups wait for.
Each sender's machine ran 2,083 clients with 256 different lists, and the busiest used 3.1 of its 3.3 cores even at 18 M/s. So that run measured the load generator.

## Do the servers hold when the senders have room?

Only forty machines can say, since the tail is a matter of their number. This run has the same servers, and forty senders with eight cores each. Its answers are replayed.

This is 37cda437 with seed 6604, one run. The first three columns are each step's last window. The limit is still 0.08 s.

| | 37.5 M/s | 75 M/s | 112 M/s | 150 M/s, the first |
|---|---|---|---|---|
| Saved a second | all | all | all, with a backlog | 131 M; later 134 to 139 |
| Closed: half, 90%, the last | 0.16, 0.23, 0.34 | 0.18, 0.25, 0.41 | 0.35, 8.0, 16 | 0.72, 11, 24 |
| Sealed | 0.26, 0.35, 0.44 | 0.26, 0.38, 0.57 | 0.48, 11, 23 | 1.0, 12, 26 |
| Summarised | 0.27, 0.37, 0.44 | 0.27, 0.38, 0.60 | 0.48, 11, 23 | 1.1, 12, 26 |
| Gathered; merged | 0.76; 0.91 | 0.72; 0.91 | 23; 24 | 26; 26 |
| **Shown** | **0.94**, 0.95, 0.96 | **0.95**, 0.96, 0.96 | **24** | **26** |
| The step's earlier results | 1.29, 1.10 | 2.98, 2.05, 6.19, 2.41, 0.85 | 14, 24 | later 28 to 34, and two not within 28 |
| Receipts: typical, slowest 1% | 0.07, 0.13 | 0.07, 0.14 | 0.09, 5.0 | 0.19, 5.5 |
| Cores until 90%: computing | 1.11 | 1.04 | 0.89 | 1.05 |
| system calls; tunnels and kernel | 0.37; 1.22 | 0.38; 1.37 | 0.39; 1.36 | 0.45; 1.37 |
| disk; the host; idle | 0.03; 0.44; 0.81 | 0.03; 0.27; 0.89 | 0.05; 0.31; 0.99 | 0.05; 0.43; 0.63 |

The cores are means over each step's last three windows, and at 150 M/s over its first three. At 18 M/s, on cold nodes, the results came after 1.4, 2.0 and 6.4 s.

**The best windows are twelve times the limit, and the target is missed.** No step held by [the rule](forty-machines.md#the-question): at 75 M/s the last two results came within a second, but the first of them had receipts of 0.75 s at p99.

- **Up to the 90%, machines are busy, and sending is still the larger half.** Tunnels, kernel and system calls take 1.5 cores over a whole window at 75 M/s, and 1.3 at half that. Form 6 took about a third off the bytes, but the packets are nearly as many.
- **A good window spends a third to a half of its time after the last part is ready:** 0.1 to 0.3 s until the publisher has all, and 0.15 to 0.2 s to rank and merge.
- **Every bad window is a tail.** In each of the four at 75 M/s, half of the machines were done within 0.5 s. Two had a last machine that was full and lost 0.7 to 1.2 cores to its host.
  In the other two it had a core idle, and logs had moved in the seconds before, so it probably waited for senders that were still changing nodes. That is not traced.
- **A step in the rate still starts a fight.** At 112 M/s the median machine closed within 0.9 s and a core was idle, while a few machines with eight to ten groups were 20 s behind. The whole run had 37 takeovers of live owners, and 42 planned moves.

The replay had each of the 18.5 billion acknowledged events once, in its receipt's window, and the bounds of all 27 results held. 3.1% were redated, nearly all in the overload.
**The judge's verdict is still a failure.** The three windows after the load had ended were marked `cut_short` although they lacked nothing, and no fault had been injected. Senders were then up to a minute behind, so the marks are probably right by the rule. That is not traced.

## What stood in the way then

1. **A move is too dear.** It should cost the heir no replay and the senders no wait, or be made only early in a window.
2. **A machine that has fallen behind stays there,** though others are idle. Since the cascade, few may shed and an heir takes little, and takeovers of live owners then add logs to machines that are full.
3. **Packets.** Each batch still takes more than two, and a machine's six or seven logs each send their own.
4. **The close is a burst** in which 2,500 sources send at once. Senders that spread their last batch over the 100 ms before the end would leave only a watermark for the burst.
5. **The compilers** take 0.2 to 0.5 cores in the closes of the first minute and a half.

## With longer intervals and snapshots

[Ten machines](ten-machines.md) now carry the target's rate for each with half of their cores idle. Does the tail of forty still hold a second at 112 and 150 M/s, and do the collector's pauses matter to it?
Half of the servers get a heap of 4 GB for that. A VM is replaced if `scripts/scaling/fitness` calls it unfit.

This is a5c01a3b with seed 6704, one run, whose answers were not replayed. Two servers and four senders were unfit and replaced. One of the new senders was unfit too, and stayed. The hosts took 0.5 to 0.65 cores of a mean server.

| | 37.5 M/s | 75 M/s | 112 M/s, the first |
|---|---|---|---|
| Closed: half, 90%, the last | 0.33, 0.41, 0.66 | 0.52, 0.60, 1.72 | 1.5, 9.1, 13.4 |
| Summarised | 0.40, 0.57, 0.78 | 0.56, 0.67, 1.77 | 1.6, 9.3, 13.5 |
| Gathered; **shown** | 0.87; **1.00** | 1.79; **1.88** | 13.5; **13.7** |
| The step's other results | 1.59, 2.66 | 1.28, 3.29 | 15.8, 11.9; at 150 M/s 18 to 52 |
| Cores: computing; system calls; tunnels; idle | 0.55; 0.18; 0.69; 2.1 | 0.51; 0.21; 0.73; 1.9 | 0.84; 0.37; 1.09; 1.1 |

**A healthy server now has twice the room, and the cluster still collapsed.** Some VMs lost two cores as the rate rose. Within four seconds the port's threads had doubled on all forty servers, and packets between nodes rose from 300 to 1,000 or more a second.
So clients had left their slow owners, and others forwarded the same batches to those owners again. A node that was behind also sent up to six notices for each batch that it read. Only five nodes were allowed to shed logs, and a sixth stayed 20 s late.

- In two windows at 75 M/s all groups closed late on idle servers, so they waited for a slow machine of the senders.
- The collector does not matter. Its pauses took 20 ms on average with the default heap and 29 ms with 4 GB, and two of about 4,000 took over 100 ms.

## With shedding to the roomiest nodes, and clients that stay

Does the collapse end if late nodes may all shed, or only if clients also stay with a slow owner? One cluster runs both builds in turn, so that they meet the same hosts.

Both had seed 6705, one run each, and no replay. The pool was noisy: 8 of 43 servers and 14 of 46 senders were unfit. Five of those servers and three of those senders had to stay, so 35 senders made the load. The hosts took 0.4 to 0.7 cores of a mean server.

| Results, s | 37.5 M/s | 75 M/s | 112 M/s | 150 M/s |
|---|---|---|---|---|
| Shedding alone (846cac21) | 1.3, 0.9, 1.0 | 1.5, 3.4, 2.9 | 4.6, 4.4, 12.0, 5.4, 3.6, 0.8 | 3.9, 22.6, and four not within 35 |
| Clients also stay (with 9bd4139c) | 1.1, 2.9, 1.5 | 2.0, 2.1, 0.7 | 3.5, 4.4, 1.7, 1.0, 1.5, 0.8 | 3.8, 4.8, 6.3, 3.3, 4.8, 5.7 |

**Staying ends the collapse.** The servers saved all 150 M/s with 1.5 to 1.9 cores idle. Shedding alone made things worse at the end, when one node had 20 groups.
In the late windows of the better build nearly all groups closed at one moment, often at the limit of 3.5 s, on servers with room. So they waited for senders.

## With only fit senders

Do forty servers hold a second at 150 M/s when no machine of the senders is starved, also through faults? This run takes only fit VMs, out of a larger cluster, and its answers are replayed.

This is f05e0ca0 with seed 6706, one run. Two of the first 42 servers and 6 of 64 senders were unfit and left out, so 58 senders made the load. In the run before, two senders had been 18 and 20 s behind.
The hosts took 0.2 to 0.3 cores of a mean server, but up to 2.6 of single ones.

| At 150 M/s | A good window | A bad one | A server pauses |
|---|---|---|---|
| Closed: half, 90%, the last | 0.26, 0.32, 0.36 | 1.00, 1.24, 2.96 | 0.56, 0.60, 2.21 |
| Sealed | 0.37, 0.40, 0.49 | 1.02, 1.25, 5.25 | 0.57, 0.61, 2.25 |
| Summarised | 0.37, 0.40, 0.50 | 1.02, 1.26, 5.30 | 0.57, 0.62, 2.25 |
| Gathered; merged | 0.57; 0.62 | 5.34; 5.45 | 2.26; 2.34 |
| **Shown** (the limit is 0.08) | **0.63** | **5.55** | **2.40** |

All fifteen results at 150 M/s, in order: 1.45, 0.83, 5.55, 5.19, 2.92, 0.85, 2.40 (a pause), 0.80, 0.84, 0.88 (a loss of power), 0.63, 3.25, 2.75 and 0.69 (a slow server), 3.65 s. The server that lost power had only one group left, so that fault was an easy one.
A mean server computed with 0.5 cores, made system calls with 0.2, sent with 0.9, waited for its disk with 0.05, and had 2.2 idle.

**The rate now holds, and the second does not.** The replay had each of 29.2 billion acknowledged events once, in its receipt's window, and all bounds held. 0.0014% were redated.
The judge's verdict is still a failure: the two windows after the load had ended lacked nothing and were marked. It had not been told of the faults. That is not traced.

- **The two worst windows, and probably the next, were one starved VM, which had also been the publisher.** It kept five groups for 15 s after its first late close.
- **After the pause, all seven logs served within 0.9 s,** with fences of 0.16 to 0.22 s. Their windows then closed only at 2.2 s, on heirs with idle cores, so they waited for senders. Why is not traced.
- In several bad windows half of all machines closed late with two cores idle. They may wait for senders of a slow group, or for a slow sender. That is not traced either.
- A good window is eight times the limit. Its first 0.26 s is the burst of last batches.

[A later trace](what-a-late-close-waits-for.md) shows what those groups waited for.
