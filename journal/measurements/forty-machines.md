# Forty machines

Status: a measurement. They held 50 M. Half of each machine went to the network's tunnels.

## The question

One host can run forty nodes, but not 150 million events a second: that takes about 120 cores for the senders alone. So it cannot say what breaks first at that rate,
be it the network, the close of a window of 1.5 billion events from 155 groups, or the slowest machine.

The run has 40 servers and 56 senders with four cores each, 100,000 sources and 10 million merchants. The rate rises in steps of 30 s.
A step passes if, in its last two windows, the results are complete within 1 s, receipts take under 500 ms at p99, 98% of the rate is saved, and under 0.1% is redated. Every answer must be right.

## The run (c154b9c8, seed 3901)

All seven checks passed, over 16.8 billion events. The table below has the steps, and [the data](../../docs/benchmarks/scaling/forty.json) every window. Those of 22 and 50 M/s held, and no higher one did. Version 0.2 held 74 M/s, with three copies and a limit of 1.5 s.

- **At 75 M/s one machine fell behind,** nine seconds into the step. All nodes then passed on 429s of some group's full inbox. The machine was silent for 0.4 s at the window's end and lost its four logs, whose fences took 0.8 to 2.0 s. That result came after 7 s.
  The next two came within a second, but the step fails on the receipts of the first. Later that machine had the most time taken from it by its host, 15%.
- **From 112 M/s on there was a backlog.** At 150 M/s the machines were 9 to 24% idle, and their hosts took 3 to 15%. Each spent about two cores in the tunnels' processes, 0.5 in the port, 0.45 in its groups and 0.18 in the control loop.
  So the network's own cost is at least half of the limit. It was not measured without Magpie.
- **A backlog still costs more than fresh events.** Magpie took 0.39 CPU-seconds for a million events at 75 M/s, and 0.49 at 112 M/s. The busiest node's packets to its peers rose from 4,000 to 13,000 a second. The roll call and forwarding are the suspects.

Not run: faults, and five machines for comparison. An event crosses the network as about 16 bytes from its client and 22 to the other copies, so fewer bytes would gain more here than less CPU.

| Events a second | Results after, s | Receipts at p99, s | Cores of 160: Magpie | Tunnels and kernel |
|--:|---|---|--:|--:|
| 50 M | 0.75, 0.78 | 0.11, 0.12 | 25 | 42 |
| 75 M | 0.65, 0.98 | 0.71, 0.13 | 29 | 45 |
| 112 M | 20, 19 | 5, 11 | 53 | 57 |
| 150 M, of which it saved 127 M | 42, 53 | 16, 21 | 60 | 61 |
