# Several floods leave no room for a lighter sender's large request to arrive

Status: fixed.

Found by a tester of the fixes to the clients.

## How it showed

Three sources, each at an address of its own, uploaded bodies of 550 KB to a real node with a heap of 2 GB. Each used 40 or 64 connections, at 200 KB/s for each. A fourth source sent one body of 2.2 MB at a time, and about a tenth as much in all.
Of its 12 requests, 1 and 3 in two runs got 429, "this node is receiving too much at once" (P67). With the earlier build 1011ca5a, 6 did. Beside a single such flood, none did.

## Cause

`RequestBuffer` shares the room for arriving requests out by thresholds alone: a caller may hold seven times what stays free. So three floods leave as little as a 22nd of it, which is under 2 MB, while each of them holds over 12 MB.
A request that does not fit is refused, however little its caller holds. The `Pacer`'s waiting room [had the same fault](../../0.4/ingest/floods-fill-the-waiting-room.md), but its fix does not reach requests that are still arriving.

## Fix

`ArrivingRequests` now displaces the newest unfinished request of the heaviest caller, for as long as that caller would still hold more. A caller's only request stays, or large ones would end each other before any is whole.
The displaced request may belong to another event loop. Its room passes on at once, its own loop drops its bytes, and it gets 429 when more of it comes. Locking the buffers instead could deadlock two that displace each other.

## Cost

A heavy caller can get 429 for a request that it has nearly sent. The room is exceeded until the other loop has had its turn. Requests that have arrived whole are not displaced here; [credit](../../../decisions/ingest/flow-control.md) keeps those to half of the room.

## Test

`RequestBufferTest.threeFloodsLeaveRoomForALighterCaller` was expected to fail, and passes. `aRequestThatHasGivenWayIsRefusedAndTheOthersFitTheRoom` checks the accounts. The finder's run on a real node was not repeated.
