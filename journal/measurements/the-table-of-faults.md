# The table of faults, on one machine

Status: a measurement. A failure at 3 M events/s meets its goal, in one run. At 12 M, in three zones, with a slow machine and after a restart of all, the goals are missed.

Every answer was checked and right. Each line is one run.

## On a quiet host

This is the final code of 0.6, with **one run of each case**, and none of 0.5.0 beside it. The host took 2 to 61 s of CPU from each three runs.
Five nodes had two cores and 6,000 sources. With a slow owner they had one core, 3,000 sources and 5 M events/s, and that owner ran for a share of each 100 ms from five seconds before the first window's end.

| Case | Results, s | Goal, s | |
|---|---|---|---|
| One node falls silent, three times, at 3 M/s | 0.51, 0.50, 0.53 | 0.6 | met |
| The same at 12 M/s | 0.58, 0.59, 0.77 | 0.7 | missed; [three earlier runs](../decisions/failover/snapshots-that-were-not-there.md) had 0.79 to 0.95 at worst |
| The same at 3 M/s, in three zones | 1.63, 1.19, 1.33 | 1.5 | missed |
| A slow owner, share 0.1 | 0.74, 0.42, 0.52 | 1.5, then 1 | met |
| Share 0.35 | **2.28**, 0.61, 0.46 | 1.5, then 1 | missed; it shed 1.4 s after the end |
| Share 0.7 | 0.59, 0.67, 0.55 | 1.5, then 1 | met |
| Share 0.35, in three zones | 0.99, 0.45, 0.37 | 1.5 | met |
| Twenty one-core nodes at 6 M/s from 12,000 sources, three at half speed | 1.12, **2.12**, 2.11 | 1 | missed, and **8.0% of one window was redated**, where 0.1% is allowed |
| All are killed, and started five seconds later as a window ends, at 3 M/s | **12.75**, 3.06, 0.46 | 8 | missed |

Nothing else was redated. The twenty nodes' run was not traced; its load had only twelve cores. A failure at 20 M/s, one of the voters' leader, and a failure of the publisher apart from the first fault were not measured.

## On a busy host

These had earlier code. Other work filled the same processors, so these show where the time goes, and little more.

| Five nodes | Results, s | Redated |
|---|---|--:|
| One core each, 5 M/s. An owner runs for 0.35 of each 100 ms | 4.83, 6.68, 2.0, 0.37 | 1.7% |
| The same, with a patch that counts work of low priority as idle time | 4.03, 1.55, 0.59 | 0.004% |
| Two cores each, 3 M/s. All are killed, and started as a window ends | 13.75, 4.01, 0.29 | 0 |

**The slow owner.** In the second run it shed nothing in the five seconds before the close. It offered two of its four logs 2.6 s after the window's end, one more at 4.1 s, and the last after the next result.
So a quota that leaves just enough for a window's middle is found only once the result is late. In that window its probes took 57 ms on average, against 3 to 8 on the others, and lateness begins at 125.
In the first run it shed only after 17 s, presumably since a node whose processors are full takes no log. Nothing was changed: a lower threshold has [caused a cascade before](../decisions/failover/late-owners.md#forty-machines-a-cascade).

**The restart.** A node had joined after 5.3 s, and the last group served after 7.0. The clients came from 7.7 s on, and the groups closed from 11.6 s on, each waiting for its senders' backlog.
During the outage and the start, 6,000 clients made over 200,000 attempts to connect. Nearly 5,000 moves followed their first. So this is [as it was](../decisions/failover/start-gate.md), and nothing was changed.
A client that asked for its owner before it sent a backlog would spare the forwarding. That was not built.

## The release beside 0.5.0

One node fails at every third window's end, at 12 M/s, on d6dd45d6 and 0.5.0 in turn. Every answer was right, and nothing was redated. The processors waited 63 s for the host in the first run, and about a second in the others.

| Build | The eight results, s | Receipts at p99, ms |
|---|---|--:|
| 0.5.0 | 3.89, 0.41, 0.55, 1.94, 0.33, 0.28, 2.50, 0.86 | 1,471 |
| 0.6.0 | 0.68, 0.26, 0.23, 0.48, 0.22, 0.22, 0.82, 0.35 | 163 |
| 0.5.0 | 2.27, 0.27, 0.23, 1.13, 0.29, 0.53, 1.63, 0.38 | 567 |
| 0.6.0 | 0.69, 0.29, 0.28, 0.71, 0.29, 0.24, 0.68, 0.36 | 140 |
| 0.5.0 | 1.93, 0.40, 0.30, 1.40, 0.29, 0.24, 1.95, 0.50 | 516 |
| 0.6.0 | 0.61, 0.24, 0.24, 0.57, 0.25, 0.24, 0.85, 0.33 | 158 |
