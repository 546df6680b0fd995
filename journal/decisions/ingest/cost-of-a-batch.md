# What a batch costs, on both sides of the socket

Status: in force. Mostly the kernel and TLS. The client uses the JDK's selector, and the node wakes less often. Later: the client does [aim at the beat](aiming-at-the-beat.md).

## The problem

Even with [a batch every 500 ms](../clients/batch-interval.md), the client's threads took 0.30 to 0.34 of their CPU in 0.2.0, and the goal was a fifth.
On a node, the threads of the client port were a quarter of the CPU, and up to a half with a batch every 100 ms.

The figures here come from one virtual machine that was busy with other work, where runs a few minutes apart differ by a third. So the variants in each comparison ran at the same time,
on the same four cores. Each comparison is one run, and differences under 5% mean little.

## The client

Each connection is used twice a second, so whatever it owns has left the processor's cache by then. With Netty that was a pipeline, its queues and pooled buffers.
The thread also woke for each receipt.

The client now uses the JDK's selector. All connections of a thread work in the same four buffers, and a thread whose next timer is due within 5 ms
reads its sockets only then. That can add 5 ms to a receipt where many clients share a thread.

| 1,000 clients on one thread, with TLS | Cores of that thread | Share of 0.2.0 | CPU in the first minute, s |
|---|--:|--:|--:|
| 0.2.0, every 100 ms | 0.348 | 1 | 12.4 |
| Netty, every 500 ms | 0.105 | 0.30 | 6.4 |
| The JDK's selector, with BoringSSL | 0.078 | 0.22 | 5.2 |
| The JDK's selector, with the JDK's TLS | 0.076 | 0.22 | 9.1 |

The JDK's TLS is as cheap once it is connected and compiled, but its start is much dearer. That matters where one process has thousands of clients, so BoringSSL is still used if it is there.
Making that engine is all that the client still needs Netty for.

## The node

I expected Netty and our own bookkeeping to be the cost. They are not. These are the shares of the port's threads, by a profiler that also sees the kernel:

| | Every 100 ms, in the clear | Every 500 ms, with TLS |
|---|--:|--:|
| The kernel sends the receipt (over loopback, so with its delivery) | 35% | 27% |
| The kernel reads the batch, and acknowledges it | 18% | 5% |
| Polling, sleeping and waking | 11% | 10% |
| TLS | | 25% |
| Checking the batch | 6% | 9% |
| Routing it to the inbox | 5% | 5% |
| The rest: Netty's pipeline, framing and limits | 25% | 19% |

Each of these was tried on one node with 1,200 clients and TLS. The table gives the change in the port's threads.

| Change | Every 100 ms | Every 500 ms | Kept |
|---|--:|--:|---|
| Counting held bytes less often, no promise for a write, no search of the pipeline | 0% | -3% | no |
| One thread for the port, not two | -4% | -9% | no: it halves what a node can take at its peak |
| Rounds of 12 ms (first column) or 10 ms, not 4 | -1% | -9% | as 8 ms |
| Clients send 15 to 25 ms ahead of the beat | -9% | -7% | no |

Sending ahead of the beat lets TCP's acknowledgement ride on the receipt, which saves a tenth of the packets, and it took 10 ms off the median receipt. But it is only 3 to 4% of a node,
it needs the senders' clocks to be within 10 ms of the cluster's, and it ties every client to the beat. The code is in the commit "Try sending each batch just ahead of the cluster's beat".

**What was kept** saves wake-ups, which are dear on virtual machines. The port works in rounds of 8 ms. A busy group sets its timer for the next beat itself, where the next batch used to wake
its thread only to have it do so. Together, in the clear and with a batch every 500 ms:

| One node | Wake-ups a second | Cores of the port | All cores | Receipts p50 / p99, ms |
|---|--:|--:|--:|--:|
| Before | 2,572 | 0.100 | 0.399 | 40 / 80 |
| After | 1,909 | 0.086 | 0.383 | 45 / 80 |

A large replay moves a piece at a time through those threads, so on a busy node it may now be slower. That was not measured.

**What is left.** With a batch every 100 ms the port costs no less than in 0.2.0: 0.35 cores against 0.32 for one node with TLS, whose total was 0.68 against 0.84. It sends a tenth more packets,
because a beat of 50 ms outlasts the 40 ms for which TCP holds an acknowledgement back. One read and one write for each batch, with their TLS, are about two thirds of the cost, and only fewer batches remove them.
Serving the binary protocol without Netty's pipeline could save part of the table's last row, at most a tenth of a node. It was not built, since it would need a second copy of the port's limits.
