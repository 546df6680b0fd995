# A shorter way through the port

Status: in force. A fifth cheaper, and the kernel is now over half of it. io_uring and longer rounds gain little or nothing.

## The problem

The threads of the port and of the peers' sockets took 0.62 cores at the reference load, a quarter of the server. The goal was 0.2. JSON was to become three times as fast as in 0.3.0.
**A binary batch now costs the port 22% less, so that goal is missed. Large JSON requests are 2.7 to 2.8 times as fast, and small ones 1.25 times.**

The machine was busy with other work. So the variants of each comparison ran at the same time on the same six cores, and only figures of one table can be compared. Each is one run.

## A binary batch

One node had four groups, 1,500 senders and 750,000 events a second, as each owner has at the reference load. That is 3,150 batches a second.

| Step | Cores of the port | µs a batch | Gain by itself |
|---|--:|--:|--:|
| Before | 0.128 | 40.8 | |
| Columns are checked without being decoded | 0.117 | 37.0 | 9% |
| A frame is read in one piece, and credit is counted by source only while some request waits | 0.108 | 34.4 | 7% |
| A receipt goes straight to its socket | 0.100 | 31.6 | 8% |

- **The check.** Over half of it was the digest, which mixed in each event's values one by one. That digest is stored, and lets a retry come in another encoding, so it had to stay.
  A session now says by its name, `stamped:raw:`, that it repeats the very same bytes, and gets a digest of those. In a loop, the check went from between 19 and 23 ns an event to between 8 and 10. A batch in columns also no longer keeps four bytes for each event.
- **One piece.** A frame used to cross Netty's pipeline in three slices, and be copied into two arrays. The connection now hands its input to the session.
- **The receipt** skips the pipeline only if nothing is queued and the socket takes it whole. Whatever has to be kept still goes the old way, so the limits exist once. With TLS every receipt goes the old way.

On five nodes of two cores at the reference load, with the day's other changes, the port and the peers' sockets took 0.49 cores. With TLS they took 0.70, against 0.77 in 0.3.0,
and the whole server 0.741 CPU-seconds for a million events, against 0.899. That is 0.82 where the goal is 0.7, in one pair on a host that was shorter of time for the new code.

### The floor

| Part, by a profile with the kernel's frames | Before | After | µs, after |
|---|--:|--:|--:|
| The kernel: one `send` with its delivery over loopback, one `recv`, polling and sleeping | 44% | 55% | 17.4 |
| Checking the batch | 21% | 12% | 3.9 |
| Credit | 5% | 3% | 0.9 |
| The frame's array, its copy and its head | 4% | 3% | 1.1 |
| From the session to the inbox | 3% | 4% | 1.4 |
| Netty, the connection's limits, timers and the JVM's side of each call | 23% | 23% | 7 |

**The kernel's part alone is 0.22 cores at the reference load.** The goal rested on a floor of 9 µs, from a loop that does nothing else. Here the two calls take nearly twice that.
The likely reason is that a socket is used twice a second and has left the caches each time: the hottest places are the first touch of a file, of a socket and of a hash chain. The machine has no counters to prove it.
Only fewer batches would remove much.

### What was tried or weighed, and not kept

| Design | The port's cores | Why not |
|---|---|---|
| Rounds of 25 or 50 ms, not 8, as reading on the beat would give | 0.119 and 0.111, against 0.121 | Readers and handshakes would wait as long. I had expected a quarter. |
| Netty's transport for io_uring, in rounds of 8 ms ([the patch](port-on-io-uring.patch)) | 0.108, against 0.096 | It is slower. Entering and leaving the kernel is only about 2% of the port. |
| Sockets for IPv4 only | 0.096, against 0.096 | No gain. |
| A pool of frames | not built | At most 1%, and each holder of a batch would have to release it. |
| Callbacks in place of the chain of futures | not built | The chain is 2.6% of the groups' threads, and under 2% of the port's. |
| A selector of our own for reading | not built | About 10% of the port, or 2% of a node, for a second copy of TLS and of the limits. |

The port is not what keeps the JIT busy. Of the 2.8 MB that the optimising compiler made in a node's first minute, the port and `ingest` had 4%, `protocol` 7% and Netty 11%.

The peers' sockets took 0.05 cores on each of five nodes, a third of it in the kernel and nearly a fifth in CBOR. Their messages are few, so each finds the code cold. Nothing was changed in that code.

### An idle connection

With 2,500 more of them, a node held 2.2 KB of heap for each, or 4.1 KB with TLS. Its memory outside the heap grew by 2.2 and 6.8 KB for each, which leaves out the kernel's. With 3,000, the threads of the sockets took 0.0015 cores.
That is a node's share of 100,000 sources on 40 machines, so nothing was changed.

## JSON

| 1,000 events a request | 0.3.0 | Before | After |
|---|--:|--:|--:|
| 600,000 events a second: cores of the parsers | 0.377 | 0.132 | 0.110 |
| … of the whole node | 0.874 | 0.514 | 0.502 |
| As fast as 250 connections can: events a second for each core of the node | 912,000; 952,000 | not run | 2,446,000; 2,677,000 |

Digits are read eight at a time. The text between an event's values, and its region, are compared by words with those of the event before. I had hoped for half of the parser's time, and got a sixth.
In a loop it went from 119 ns an event to 98, and then, after the table's runs, to 89 with numbers that are read without a loop.
A body is also let go once it is parsed, and not when it is answered. At about 4 M events a second the collector took 0.21 cores before that and 0.06 after, in runs with 400 and 250 connections.

| 10 events a request, 3,000 requests a second, to three nodes in turn | 0.3.0 | Before | Forwarded on the beat |
|---|--:|--:|--:|
| Cores of the sockets' threads | 0.479 | 0.481 | 0.351 |
| … of the groups | 0.241 | 0.241 | 0.149 |
| … of all, of which the JIT had 0.7 | 2.07 | 1.96 | 1.67 |

Two thirds of those requests are forwarded, and each went in a message of its own. A busy group's pieces now leave together, 10 ms before its beat. A lone piece still leaves at once, and so do all while a window closes or an owner fails.
The price is that a piece which arrives in those last 10 ms waits for the next beat, which adds about 8 ms to the mean receipt (estimate).

"Before" already parsed each head once, and had no regular expression for the first time or a repeated `Host`. **That gained nothing that could be seen.**
Three times is out of reach for small requests: the kernel alone takes over a third of what the port took in 0.3.0, and a node's fixed cost is larger than the port's.

## The client and the generator

| Change | Gain |
|---|---|
| Columns are made straight from the client's buffer | 30 ns and 47 allocated bytes an event, against 32 to 38 ns and 86 bytes |
| The check counts latencies by their value, and no longer keeps each | 1 MB for a region and thread, and the few slow ones, against four bytes an event that were read nine times |
| The check reads a redated batch without a map | that was 8% of the benchmark in a run that redated 7% |
| More threads for the clients and for making events | not measured apart. They wake more often: with TLS, the clients' threads took 0.81 cores, against 0.54 for the rows of 0.3.0 |
| A client with 512 events a batch cuts one more about 130 ms before its cut at a window's end | by arithmetic, half the events to save between the end and the result, for up to 5% more batches from those clients |
| The watermark also follows the last event, less twice the disorder that the client has seen | an application that records in order no longer pays at a window's end for a hold-up of some seconds before; not measured apart |

With its check, the benchmark takes 280 ns an event at 5,000 events a second for each source: 160 to make and record it, 55 to send it and 65 to check it.
Recording is mostly the first touch of each client's objects in each tick of 10 ms. Longer ticks would save that, but would change when events are recorded, and so what is measured.
