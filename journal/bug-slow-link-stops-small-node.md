# A slow link can stop a small node

Status: open. Found by an outside test of 0.4.0 under stress.

An ingest node with `small = true` took 200,000 events a second, and its link to the others was limited to 10 Mbit/s. Its direct memory grew from 7 MB to its 48 MB, and it exited after 45 to 50 s, in 2 of 2 runs. This may be what [stopped such a node among 1,000](faults-on-real-machines.md).

A request that times out leaves its frame in the queue of `PeerLink`. The sender gets 503 and its credit back, so its retry queues behind the stale copy. Each link may hold 32 MB, and nothing bounds their sum.

No fix was tried. Links could drop the frames of ended requests, and share one budget.

It has no test. One needs a real process behind a throttled link.
