# Ten machines at the target's rate for each

Status: a measurement.

## The questions

On [forty machines](where-the-time-goes.md) packets took more of a server than all computing. Loopback cannot show that cost, since it has no tunnels and no round trip.
Ten servers with the target's load for each (3.75 M events a second, 2,500 senders, 6.4 groups) are the smallest cluster in which each has four partners of its own.

1. Which packets are there, and what does each cost?
2. What do a server and a close gain if senders leave one or two seconds between batches? That bounds what asking for longer intervals can give.

Each server has four cores, and each of ten senders eight. No machine is replaced.

A second cluster asks whether the changes that followed hold that rate, also when a server fails or turns slow.
