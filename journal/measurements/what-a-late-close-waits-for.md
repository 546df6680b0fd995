# What a late close waits for

Status: a measurement.

## The question

[On forty machines](where-the-time-goes.md#with-only-fit-senders) at 150 M events a second, half of all groups closed late in the bad windows, on servers with two cores idle.
Which senders did they wait for, and were those senders' last batches made late, or held up on their way?
The tail is a matter of the number of machines, and ten did not show it. So this takes forty servers, and about sixty senders with eight cores each.
Each close now logs its last awaited sources and when their last batch was made (`WaitTrace`), and the senders' machines are sampled as the servers are.

Each question below was written before its cluster started. Each answer is one run on fresh VMs, without a replay unless it says so.

## The answer (seed 6801)

Two of 44 servers and five of 62 senders were unfit and left out. The results at 150 M/s came after 0.81, 0.69, 2.98, 1.00, 4.85, 2.69, 1.34, 2.98, 2.81 (a pause), 0.71, 0.91 and 3.95 (a slow server), 0.76 and 3.08 s. There were four causes.

| Cause | Evidence | What changed |
|---|---|---|
| A starved machine of the senders | In one window 247 of 256 groups closed late, and 242 of their last batches had been made late by one machine. Its host took 3.7 of its 8 cores. It has about seven sources in every group. | The recorder hashes receipts on other threads, which also have a low priority. The rest is the pool's. |
| The Java client put off its own late watermark | Idle machines made last batches 2.4 to 3.8 s after the end, mostly for groups that had moved. | [Fixed](../bugs/0.6/clients/late-watermark-put-off.md). |
| A full inbox | Single batches that had been made in time came after 2 to 4.6 s, and most of those owners had answered 429. A move adds two nodes' credit of 10 MB each, and the inbox took 12.5. | It takes 25 MB. The gain by itself was not measured. |
| A starved server | Its host took 1 to 1.8 of its 4 cores, from one second to the next. Four slow nodes had half of their parts 0.4 to 0.9 s behind the others, and kept their logs. | [They now shed at once](../decisions/failover/late-heirs.md). |

So where half of all groups close late, they wait for the load generator, and no closing rule should change for that. Closing without such a machine would move up to 2% of the events to the next window.

## Does shedding before a close is late remove the servers' tail? (seed 6802)

No: [it collapsed the cluster](../decisions/failover/late-heirs.md) at a quarter of the rate. Six servers and 18 senders were unfit, and two of those servers had to stay.

## Do the tails go without that? (seed 6803)

Eight of 46 servers and 21 of 60 senders were unfit. Two of those servers stayed, and 39 senders made the load. Up to 112 M/s, five warm results took 0.78 to 1.00 s.
**At 150 M/s the cluster collapsed again,** and results fell 88 s behind. One server lost two cores a second before a close, and its heirs served only after 3.2 to 4.4 s. Within 30 s there were 27 sheds and 127 moves, and single nodes had 18 to 20 groups.
In those seconds all groups also tried new lists of names, since the rate had doubled. That took half a core of each server for three seconds.

## Why do heirs drop their snapshots, and does the cascade end? (seed 6804)

Twelve servers with the same load for each are enough, if a hog takes three cores from one of them two seconds before a close. Both builds ran on one cluster, but the hosts were quieter for the second.

| Results from the first hog on, s | |
|---|---|
| Before | 3.3, 11.9, 34.7, and then none |
| With [the three fixes](../decisions/failover/late-heirs.md) | 5.5, 0.70, 0.63, 0.58, 0.52, 3.7 (another hog), 0.69 |

## Do forty still collapse, through ten faults? (seed 6805)

No, but most results were late. Three of 48 servers and four of 60 senders were unfit and left out. Hosts later took up to three cores from other servers, and about twelve nodes had a limit at once.
The 22 results at 150 M/s took 6.8, 9.7, 10.5, 9.0, 4.0, 2.6, 3.2, 4.1, 2.8, 4.8, 5.4, 3.3, 0.80, 3.3, 1.9, 2.7, 4.7, 0.74, 0.79, 1.4, 1.2 and 1.5 s. A fault began at every other one, from the third on.

- In the first four the cluster had no room. One starved node stayed 9 s late for 30 s, since nearly all prompt nodes already had nine logs.
- In six windows in a row, one machine of the senders made nearly all 256 last batches, up to 4.35 s late. Its host took 3.6 to 5.4 of its cores.
- Nine tenths of 269 new owners served within 0.37 s of their fence.

## Does the release hold a second on forty, through ten faults, with right answers? (seed 6806)

This is the same run on the release's code, with its answers replayed.

**The answers were right, and no result came within a second.** This is 0c0eff13. Fourteen of 57 servers and 20 of 60 senders were unfit, so 40 senders made the load. [The figures of 0.6.0](figures-of-0-6.md#on-forty-machines) have each result: 1.2 to 11.0 s, and 5.7 s at the median.
All eight checks passed over 37.5 billion events, including the marks.

- The hosts took 0.3 to 0.5 cores of a mean server, twice as much as in the first run. The two windows before any fault were already 4 and 6 s late. Nodes shed 95 times, and 323 logs moved.
- At each fault, seven to eleven nodes had four groups or fewer, and the fullest had eight to ten. So the cluster had no room left, although a mean server had 1.2 to 1.7 cores idle.
- In nine windows, one machine of the senders made the last batches of over 100 groups late. The low priority of its sums did not prevent that.

The runs cannot say whether the new limits on heirs cost anything on quiet hosts, since none with them had such hosts.

## What stands in the way

1. A server needs about two cores, half of them for tunnels, and hosts take one or two more from several VMs at once. Placement can only move that shortage around.
2. A node that has shed logs earns them back one for each window, and takes none meanwhile. So brief starvation leaves idle nodes beside full ones for a minute.
3. A test of ten seconds does not find the senders' machines that will starve, and each has sources in every group.
