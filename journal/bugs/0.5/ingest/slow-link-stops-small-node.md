# A slow link can stop a small node

Status: fixed. Found by an outside test of 0.4.0 under stress.

An ingest node with `small = true` took 200,000 events a second, and its link to the others was limited to 10 Mbit/s. Its direct memory grew from 7 MB to its 48 MB, and it exited after 45 to 50 s, in 2 of 2 runs. This may be what [stopped such a node among 1,000](../../../measurements/faults-on-real-machines.md).

A request that times out leaves its frame in the queue of `PeerLink`. The sender gets 503 and its credit back, so its retry queues behind the stale copy. Each link may hold 32 MB, and nothing bounds their sum.

## Fix

A link now keeps its frames until the socket has room, and drops one whose request has ended. All connections draw on one `FrameBudget`. The same mistake was in three more places:

- Replies could take 65 MB for each connection. They now share that budget, and one without room fails only its request.
- Nothing bounded the frames that were arriving, which is the likelier cause with 500 peers. `FrameGatherer` now takes room for a whole frame at its first bytes.
- Entries could take 32 MB for each storage node. That is now an eighth of the direct memory at most.

A failed allocation now fails its request, and not the node. [The list of budgets](../../../decisions/ingest/memory-budgets.md) has the options.

## Cost

Under pressure, requests between nodes fail and are sent again where they used to queue. A small node has a lagging storage node miss entries after 6 MB. Each frame costs a few atomic additions, which were not measured.

## Test

`NettyPeersTest.allSlowLinksTogetherStayWithinOneBudgetAndHoldUpNoPing`, `aRequestThatEndsWhileItWaitsIsNeverSent` and `aStalledFrameKeepsItsRoomOnlyUntilAnotherNeedsIt`.
In the finder's run the node now lives through the 120 s, with at most 17 MB of direct memory. The run among 1,000 nodes was not repeated.
