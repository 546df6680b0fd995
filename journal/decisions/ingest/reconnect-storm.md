# A cluster with TLS that stayed saturated

Status: in force. It shook hands with callers that had left. Now the newest goes first.

## The problem

One of three runs of version 0.2.0 with TLS stayed saturated for good. We suspected clients that reconnect, but had not seen it.

It is easy to bring about with too little CPU: three nodes on two cores, and 6,000 clients on two others, with TLS, a batch every 100 ms and only 40,000 events a second.
In 0.2.0 the clients then opened 400 to 3,100 connections a second until the run ended, both before and after a pause of all nodes. The later code, which accepts 256 connections in a round, was worse.
Its clients' log showed 600 times "no greeting" a second, and not one change of node succeeded in 70 s. So [accepting one connection a round](../../bugs/before-0.3.md) was not the whole cause.

## The cause

1. Receipts are slow once, so thousands of clients look for another node.
2. A handshake costs a cold node 0.6 ms or more, on the threads that also serve batches. So receipts become slower still.
3. The node took callers in the order of their arrival. When it reached one, that caller had given up and queued again. Each handshake was paid for and none was used.
4. A client that had begun to look went on until some node greeted it, even if its own node answered again. So the queue never emptied.

## The choice

The node now accepts all waiting connections, and keeps the queue itself (`Handshakes`). It serves the newest caller first, spends nothing on one that has hung up,
and gives handshakes a third of a busy thread. That removes the second and third step, for the clients of 0.2 as well. The fourth belongs to the client's `Route`.

The same test, with the same client on both sides. Each is one run on a busy machine, and the receipts are those from 40 s on.

| Node | New connections a second, from 56 s on | Receipts p50 / p99, ms |
|---|--:|--:|
| In order of arrival | 400 to 1,100 | 2,201 / 4,856 |
| Newest first | 0 to 80 | 44 / 428 |

To repeat it, pin `magpie cluster start --secure` to two cores and `magpie load --sources 6000 --rate 40k --batch-interval 100ms` to two others.

A harder run recovered only slowly: 600,000 events a second with a batch every 500 ms on the same two cores, and all nodes paused for 4 s while they were still cold.
Every event was saved, but 26 s after the pause the cores were still full, and clients still opened 100 to 600 connections a second, with a falling number open. Receipts took 1.6 s at the median and 6.4 s at p99.
The run ended there. Its client still had the fourth step.

## What would not have helped

I expected cheaper handshakes to be the cure, but the profile of a cold node shows little to gain. None of these was built.

- **Another key type.** The keys are already ECDSA on P-256. All of the cryptography is a third of a cold node's cost for a connection. The rest is the kernel, and Java code that is not yet compiled.
- **More resumption.** Nodes already give tickets. A client that turns to another node has none for it, and in TLS 1.3 a ticket saves the node only the signature, not the key exchange.
  Sharing the tickets' keys among nodes would add a secret to rotate, for a small part of that third.

Most clients still shake hands twice at their start, since the first node that they reach then names a better one.
