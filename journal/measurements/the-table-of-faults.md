# Slow machines and a restart of all, on one machine

Status: a measurement. The goals for a slow machine and for a restart of all are missed. A failure at 12 M events/s is in [its own entry](../decisions/failover/snapshots-that-were-not-there.md).

Every answer was checked and right. Each line is one run.

## On a busy host

Other work filled the same processors, so these show where the time goes, and little more.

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
