# A node asks for longer intervals while it still has room

Status: in force. It judges by its processors, and not by a late port. Clients return to their own interval towards a window's end, and keep quiet after it. Only its first version has run on real machines. Later: [receipts do wait for the seal](../results/what-a-seal-waits-for.md).

## The problem

Ten 4-core VMs had the target's 2,500 senders and 3.75 M events a second each. A server's port saw 19,700 packets a second, storage 1,700 to 4,200, and all else 700. The cluster fell 5 to 13 s behind.
With senders set to 2 s, the port saw 5,500 packets, and results came after 0.7 to 2.9 s. But [the node never asked for that](../../superseded/longer-intervals.md): it waited until its port was 750 ms behind, and held 4,000 batches a second for each thread to be cheap.

That run also showed the price. The median machine closed its windows after 0.45 s and not 0.29, since each last batch was larger.

## The signal

| Signal | Why not |
|---|---|
| How late the port's timer is (the former one) | It shows only once results are late. |
| How long the close takes, or the probes in it | A longer interval does not shorten the close, so the signal would never relax. The VMs' 0.15 s is also near to what one host's nodes take. |
| Busy processors alone | A cold node is full of compilers, which fewer batches do not relieve. |
| **Busy processors, of which a good part is not the node's own code** | chosen |

The *pressure* is the lesser of busy / 40% and (busy less the node's user time) / 20%, or the busiest port thread / 70% if that is more. Time that a hypervisor takes counts as busy. Under a quota, the node's own use counts.
The interval doubles when the excess over 1 adds up to two seconds, and halves when the lack below 0.6 does. Halving the interval at most doubles the load, so the former trials with their growing pauses are gone.

| From the tables of earlier runs | Busy | Not its own code | Pressure | Asks |
|---|--:|--:|--:|---|
| The VMs at a quarter of the rate | 47% | 33% | 1.2 | after 11 s |
| The VMs at the full rate | 76% | 51% | 1.9 | after 3 s |
| Five two-core nodes on one host, 12 M/s | 32% | 8% | 0.4 | never |

It asks nothing at under 800 batches a second for each port thread, and goes beyond 2 s only at over 4,000. **Another process on the node's cores sets it off too,** since a tunnel is one. That happened in several runs on a shared host. In one of the reference load, three of five nodes asked for 1 s for up to 25 s, and receipts read 625 ms at p99, since the benchmark counts from the usual interval.

## The client

- **The stride shrinks towards the end.** At 2 s a fleet holds a second of events, and at 500 ms a quarter. Each Java client goes to 1 s at a moment of its own, 2.5 to 5.5 s before the end, and makes the last regular cut. In a simulated fleet the last second then has under 1.3 times the mean events. Python and Node all change at 3.5 s.
- **Only for senders with many events.** On the VMs a batch costs about as much as 700 events (an estimate from the two runs). So the Java client makes that last cut from 512 events in half a second on, and its early cut before the end from 2,048.
- **It is quiet for half a stride after the end,** and at most a second. An event can thus wait that much longer than was asked.
- **It sends in the second half of each beat,** and the node leaves out the flush between. At first only the client did its part, but a busy generator made a quarter of the batches late, and hardly any flush was left out.

The quiet was not built for the usual 500 ms. Since no event may wait longer, 2.5 times the load would come 350 to 550 ms after the end, which is when a takeover runs.

## What the first version did on ten VMs

Results came after 0.33 to 0.48 s at up to three quarters of the rate, and a mean server was half idle at the full rate. That build had other changes too. It showed two mistakes:

- **The interval flapped,** and fell on a machine that was 98% busy. I had kept the former rule that it falls when senders leave, and logs that moved took theirs along. Heirs went to 4 s, which made closes and backlogs longer. Now only room shortens it.
- **The last second of a window was the fullest,** with twice the mean load, so slower machines entered the close with a backlog. All clients had halved their stride 1.5 s and 0.5 s ahead, and the early cut came on top. I had counted their events, and not their batches.

## Figures

Four one-core nodes had 2,500 senders, over loopback. This kernel has no `netem`, so no run had a delay. The host was busy, so the variants took turns window by window within one run. Cells are medians for one node, with the range.

**Flushing every 100 ms,** at 2 M events a second and an interval of 2 s, without any aim. These are CPU milliseconds in eight seconds, of seven or eight windows each.

| | 50 ms | 100 ms |
|---|--:|--:|
| Groups | 268 | 228 |
| Log, bookie and journal | 362 | 201 |
| All but the compilers | 1,520 (1,411 to 1,641) | 1,305 (1,168 to 1,348) |
| Times that a thread was given a processor | 13,500 | 10,200 |

**The entries of a close.** Each group appended every 10 ms by its own timer, and each entry went out alone. They now wait for a common moment, or for the first seal. The same run has five windows each, until 250 ms after the end.

| Entries leave | At once | Every 25 ms (chosen) | Every 50 ms |
|---|--:|--:|--:|
| Log, bookie and journal, ms | 26 | 19 | 15 |
| Packets | 2,670 (2,580 to 2,920) | 2,780 (2,410 to 2,980) | 2,930 (2,850 to 2,970) |
| The mean group is summarised after, ms | 154 (149 to 163) | 147 (126 to 188) | 142 (122 to 185) |

The times are within the noise. With 50 ms more receipts miss TCP's acknowledgement, and on slow machines more clients would have to be told that they are held.
The simulation sends every entry at once, whatever it may wait. With the waits passed on for one trial, 300 seeds passed too.

**The first version as a whole,** at 1.5 M events a second, with three windows each. These cover 9.6 s after each close.

| | 500 ms | Asked for 2 s |
|---|--:|--:|
| Packets | 44,600 | 16,400 |
| The port and the peers, ms | 576 | 321 |
| Log, bookie and journal, ms | 388 | 442 |
| All but the compilers, ms | 2,035 (1,940 to 2,083) | 1,820 (1,630 to 1,847) |

Storage did not fall. At 500 ms the clients' aim probably saved flushes already, and at 2 s these groups had too few batches to count as a crowd. A node that asks now always leaves the flush out, which was not measured again. The closes took equally long, within the noise.

## What was not built

| Idea | Why not |
|---|---|
| Two packets for a batch | By Linux's rules as I know them, each end waits 40 ms for data to carry its acknowledgement, and longer only on a slower link. Both ends cannot answer so soon unless batches come every 80 ms. Three is the floor. |
| An aim for prompt receipts on the VMs | Receipts take 70 ms there, so saving takes about 45. At 2 s the node's bare acknowledgements are 1,100 a second, or 0.02 cores. |
| Receipts that wait for the seal | By estimate it moves a tenth of the close's work. But a client whose last batch has no answer after 150 ms must be told that it is held, which takes two packets more. The 25 ms above are a part of it. |
| Telling held clients less often | On the full VMs that was up to 3,500 messages in a window. But a batch probably lies unread for 200 ms there, and a client that moves costs far more. |
| Fewer heartbeats and probes | They are 3% of the packets at 500 ms, and set how soon a fault is noticed. |
| One write for each link and flush; fewer copies | `AppendQueue` did the first already, outside the close. The two copies in user space take 0.025 of 2.9 cores at 12 M/s. |

In a profile of the first 190 ms after the end, in a node's second minute, the compilers took 43 ms, the groups 42, the port and the peers 28, storage 26 and the fold 14.

## The fence

On the VMs a fence took 80 to 290 ms in a planned move, and 250 to 900 ms in a takeover, whose heirs took up to four logs each. Its steps were not timed. From the code:

- It reads the last entry twice, and the one before once, whole and from every member, and writes the last back. With entries of 300 kB that is 2.5 to 3.5 MB for each log, through one thread. Members could answer with checksums. Flushing every 100 ms has doubled those bytes.
- It asks the metadata store about eight times, one after another, and all heirs compete for one counter of ledger ids.

[It was timed later](../failover/quick-fence.md), and the metadata store took most of the time.
