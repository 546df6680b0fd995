# What the network costs on forty machines

Status: a measurement. Mostly for packets, and not for bytes as the entry above guessed. Clients now send 8 bytes an event, and credit no longer exceeds the inbox.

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
With the option, one node's results came 0.11 to 0.13 s after the window, against 0.54 s while those senders ran.

## Why a backlog was refused despite credit

On a node with four or more threads, a group had 16 MB of credit, and its inbox has 16 MB. But one token gets only 12.5 MB of an inbox. So the owner read and checked batches that it then refused with 429, and they crossed again.
Our runs on one host have two cores for each node, and so 8 MB of credit, which hid it. The most credit is now 10 MB. `InboxTest.takesAllThatHasCreditOnALargeNode` failed before. The gain was not measured on a cluster.

Two other causes are only reasoned. The recorder's 672 threads over HTTP post to any node, so every node passes on the 429s of any group.
And a client whose owner is silent for half a second goes to any node, which has credit of its own for that group, of at least 0.5 MB. So 39 nodes can still overfill one inbox. That is not mended: it needs credit that the owner hands out.

I also suspected the signs of life that a held client gets five times a second. But a node that was starved by busy loops sent only 2,100 replies a second to 2,500 clients, against 5,300 when it kept up. They were left alone.

## Packed names

The client now drops the common prefix of a batch's names, and halves their digits with the log's own `Digits`. The node spells them out as it parses the batch, so nothing behind the port changed, and a forwarded batch is as large as before.
[`SentBytes.java`](../decisions/ingest/dictionary/SentBytes.java) has batches of 750 events on average. Times are ns an event, the best of 25 rounds, side by side on a busy machine. Each cell has the figure before, and after.

| Traffic | Bytes an event | The client's own thread | The node's check |
|---|--:|--:|--:|
| The reference mix | 14.4, **8.2** | 35, 37 | 11, 15 |
| A million equal merchants | 26.7, **12.8** | 35, 35 | 15, 21 |
| Shops' names, which stay unpacked | 11.6, 11.6 | 33, 37 | 13, 14 |

On the one node above, the port received 8.4 bytes an event and not 15.1. Its check rose from 6.0 to 9.4% of the node's samples, which is about 0.03 cores.
**So over loopback this is a loss of some 4% of a node's CPU.** By the slope above, the tunnels save about 0.05 cores on the server, and as much on the senders. It stays because real senders are never on loopback.
[A loop for names of one length](../decisions/ingest/dictionary/names-of-one-length.patch) gained nothing: 16.0 ns against 16.0.

A dictionary for each connection would save most of the other 4 bytes of names. It was not built, since a batch could then not be sent again elsewhere as it is, and a node would keep 2,500 dictionaries.

## One packet fewer for some batches

Linux holds an acknowledgement back for 40 ms while it expects an answer, but stops expecting one after a single slower receipt. The node now asks for that again after each receipt without TLS (`TCP_QUICKACK` = 0).
Between two plain sockets, the answering one sent 1.30 packets a batch and not 1.57 with receipts after 7 to 57 ms, and 1.68 and not 1.93 with 24 to 74 ms. The real node sent 1.66 and not 1.79, which is 4% of all its packets.
The client's acknowledgement of the receipt cannot wait for the next batch. Only fewer batches would save much more.

## What stays missed

That node's profile, before these changes, in percent of 0.6 cores:

| Part | % |
|---|--:|
| Summarising: the counter tables 9.5, latencies 8.5 | 21 |
| Making entries, half of it looking names up | 14 |
| The compilers, in the node's first minute | 11 |
| Sending receipts, nearly all in the kernel | 10 |
| Checking batches | 7 |
| Reading sockets | 3 |
| The journal, with one copy | 2 |

Nothing here is large enough to take the CPU from 0.65 of 0.3.0's to 0.5. [The port](../decisions/ingest/shorter-port.md), [the compilers](compilers.md) and [the event path](../decisions/ingest/dictionary.md) have the designs that were tried. TLS and 64 groups were not looked at again.

Flat traffic still stores 11.8 bytes an event, against a goal of 10. By arithmetic, a random id takes 8 and a latency over 2 however they are coded, so only a dictionary for the whole window could reach it.
That would hold 850,000 names, or 27 MB, for each group and each of its standbys. The copies' 22 bytes are unchanged.
