# Ten machines at the target's rate for each

Status: a measurement.

## The questions

On [forty machines](where-the-time-goes.md) packets took more of a server than all computing. Loopback cannot show that cost, since it has no tunnels and no round trip.
Ten servers with the target's load for each (3.75 M events a second, 2,500 senders, 6.4 groups) are the smallest cluster in which each has four partners of its own.

1. Which packets are there, and what does each cost?
2. What do a server and a close gain if senders leave one or two seconds between batches? That bounds what asking for longer intervals can give.

Each server has four cores, and each of ten senders eight. No machine is replaced.

A second cluster asks whether the changes that followed hold that rate, also when a server fails or turns slow.
All runs have 25,000 sources and 10 million merchants. Each is one run, and no answer was replayed. 100% is 37.5 M events a second.

## Packets, and longer intervals (984ddf04)

| A mean server | A batch every 500 ms | Every 2 s |
|---|---|---|
| Segments a second at 25%: with clients; storage; peers; voters | 19,700; 2,500; 570; 180 | 5,500; 1,900; 720; 190 |
| Cores for tunnels and kernel, at 25 and 50% | 0.77, 0.76 | 0.56, 0.52 |
| Results at 25 and 50%, s | 0.8 to 1.2 | 0.6 to 1.7 |
| Results at 100%, s | 2.3, 5.2, 8.8, 8.3, 13.2, 3.3 | 1.7, 1.3, 0.7, 2.9, 2.1, 0.9 |
| Taken by the hosts, cores | 0.3 to 0.5 | 0.5 to 0.65 |

Clients make nearly all packets, and almost half of theirs are bare acknowledgements. A quarter of the packets saves only 0.2 cores, far less than we had guessed, but it decides whether the full rate holds.

**The hosts take up to two of a VM's four cores, and which VM that hits changes within a minute.** So a test before the load finds only some of them.
The root's own merge took 18 ms on one host, but 0.2 to 0.4 s where the publisher's VM was starved. So we left the fold's code alone.

## With asked intervals and snapshots a second before the end (3fec580a)

All twenty VMs were fit, and their hosts took only 0.04 to 0.17 cores.

| Rate | Results, s | A server's cores: Magpie; tunnels and kernel; idle |
|---|---|---|
| 25, 50 and 75% | 0.33 to 0.59 | 0.64; 0.74; 2.6 at 75% |
| 100% | 0.82, 0.45, 1.22, 2.57, 1.01 | 0.86; 0.87; 2.1 |
| A server pauses | 3.75, and then 1.49, 1.33 | |
| Another loses power | 2.31, and then 1.30, 2.87, 3.81 | |

A profiler was attached during the windows of 1.22 and 2.57 s.

- **The last second before the end had become the fullest.** Snapshots, following and the senders' shrinking intervals all fell into it, so slower VMs entered the close with a backlog. Snapshots now come 2 to 4 s ahead.
- Nodes shortened their intervals while they were full, which was a bug.
- A dead node's eight logs went to only two heirs, and their fences took 0.25 to 0.9 s.
