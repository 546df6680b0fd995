# Several floods leave no room for a lighter sender's large request to arrive

Status: open.

Found by a tester of the fixes to the clients.

## How it showed

Three sources, each at an address of its own, uploaded bodies of 550 KB to a real node with a heap of 2 GB. Each used 40 or 64 connections, at 200 KB/s for each. A fourth source sent one body of 2.2 MB at a time, and about a tenth as much in all.
Of its 12 requests, 1 and 3 in two runs got 429, "this node is receiving too much at once" (P67). With the earlier build 1011ca5a, 6 did. Beside a single such flood, none did.

## Cause

`RequestBuffer` shares the room for arriving requests out by thresholds alone: a caller may hold seven times what stays free. So three floods leave as little as a 22nd of it, which is under 2 MB, while each of them holds over 12 MB.
A request that does not fit is refused, however little its caller holds. The `Pacer`'s waiting room [had the same fault](bug-floods-fill-the-waiting-room.md), but its fix does not reach requests that are still arriving.

## Fix

None has been tried. The newest unfinished request of a heavier caller could be refused in place of the lighter one's. That request may belong to another event loop.

[Credit](flow-control.md) narrows it: a frame or a JSON body that shows its source, and comes at over 1.3 MB/s, no longer needs this room. Trace exports and slow uploads still do.

## Cost

None.

## Test

`RequestBufferTest.threeFloodsLeaveRoomForALighterCaller` is expected to fail.
