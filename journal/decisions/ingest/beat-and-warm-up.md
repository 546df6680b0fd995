# One beat, fewer threads, and a rehearsal

Status: partly overturned. One beat for the cluster, and a rehearsal at the start. Later: [Large clusters](../failover/wake-ups.md) beat more slowly, and [real events](overload.md) end the rehearsal.

This covers the rest of the profile in [columns.md](columns.md): sockets, the log, the JIT and the
client. The VMs are those of [cost-results.md](../../measurements/cost-results.md), and each figure from them is one run.

## The log

2,400 appends a second cost 1.4 cores, or over half a millisecond each. Little of that is bytes. An
entry passes nine threads on its way there and back, and on a virtual machine each wake-up is dear.

So all groups of the cluster now append on one beat, by the cluster's clock. A bookie gets its entries
in one burst, which shares a wake-up and an fsync. The beat went from 20 to 25 ms, the journal waits
2 ms instead of 1, and a node with four cores has one thread for each of the log's socket jobs.

| Cores of five VMs | Journal and fsync | The log's sockets | Ack p50, ms |
|---|--:|--:|--:|
| Before | 0.50 | 0.41 | 22 to 25 |
| Each node with its own beat | 0.27 | 0.24 | 28 to 39 |
| One beat | 0.19 | 0.23 | 27 to 33 |

Most of the gain is not from sharing the beat; smaller entries have a part in it too. I went no further
than 25 ms. After 40, TCP spends a packet on an acknowledgement that now rides on the receipt.

## The clients' sockets

They now have half as many threads, in rounds of 4 ms. A lone receipt is flushed at once, and Netty's
leak sampling is off. On the VMs that took them from 1.33 cores to 0.95. Over half of the rest is in
the kernel, and most of that is TCP sending 60,000 receipts a second. I did not try io_uring: it saves
the entry to a system call, and the profile has the time below that.

## The JIT

A node rehearses while it joins: 1.5 million made-up events go through the real checking, packing,
summarising and folding. That takes 2 to 3.5 s of one thread on four cores, and up to 6 s on two.
Nothing waits for it. Nodes with short windows or small heaps, as in most tests, skip it.

On one machine, the first window under load now has its result in 0.70 to 0.76 s instead of 0.96 to 1.09.
Four-core VMs take 12 M events/s from a cold start, with no takeover and no event redated. I measured
neither without the rehearsal, so its own share is not known. It leaves the sockets and the log cold,
and the JIT still takes 0.2 to 0.3 of a core in all after 100 s.

## What failed

**The client.** Recording an event takes 250 ns in the load generator, where 6,000 clients take turns
and each is out of the cache. I took two arrays off its path (7d3be8d). In a benchmark of 6,000 clients
the old code took 77 to 90 ns, the new 90 to 99, and a form without allocation 86 to 101. It was taken
back. The sending half is 53% kernel. So the client costs what it did.

**Five 2-core VMs from cold** still do not take the reference load. On them a node gets 0.95 of a core:
the network's tunnels take most of the rest, and the host steals 15%. Warm, it needs 0.55, and the JIT
wants 0.3 more. Appends then take over a second, a standby takes over, and replays and garbage
collection take another 0.35.

| aea9587, seed | |
|---|---|
| 90211 | 3 partial windows of 16, all complete from 50 s on, none redated after 80 s; then results in 0.9 to 2.7 s. Every answer right, nothing lost |
| 33190 | partial in all five windows, when I stopped it; not checked |
| 48120, `-XX:TieredStopAtLevel=1` | kept up for 15 s, then partial in all five windows until I stopped it; not checked |

**A limit on glibc's arenas** (`MALLOC_ARENA_MAX=2`) made no visible difference. About 330 MB of a node
lies outside its heap, and nearly all of that is the JVM's own or direct buffers.
