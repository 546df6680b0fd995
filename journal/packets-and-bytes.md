# What the network costs on forty machines

This follows [forty-machines.md](forty-machines.md), which guessed that fewer bytes would gain most. Its records say otherwise.

## The tunnels' cost follows packets

These are the cores of a mean server outside Magpie's process, which is nearly all the tunnels. Every step has the same sources, and a batch from each every 500 ms.

| Events a second | 50 M | 75 M | 129 M, with a backlog |
|---|--:|--:|--:|
| Outside the process | 1.05 | 1.13 | 1.49 |
| Magpie | 0.65 | 0.72 | 1.52 |

Half as many bytes again cost 0.08 cores. So about 0.9 cores do not depend on the bytes, and the bytes of 150 M events a second would take about 0.5.

One node with a server's share of the target (2,500 Java clients, 3.75 M events a second) shows what crosses its port:

- **3.8 packets a batch,** or 20,000 a second: the batch, its receipt, and a bare acknowledgement of nearly each. On the VMs, the peers added 3,000 to 4,000 packets with data.
- **15.1 bytes an event.** The scaling scripts use the real client, so they are not the cause. A batch spells out each of its merchants once, in 22 bytes, and 750 events of ten million merchants have a different one in about every second.
  The log stores 7 bytes, since it drops the names' common start, halves their digits, and shares them among batches.

`scripts/scaling` now records each machine's packets and bytes, so the next run needs no such inference.
The recorder's `--clients-only` leaves out its senders with wrong clocks, and puts off those over HTTP until the load has ended. Every window had waited the whole grace for them.
Without any over HTTP, as first written, nothing checked that receipts repeat, and the verdict was unknown.
