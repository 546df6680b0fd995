# A flood that waited for its turn kept out the other sources at its address

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and the tests then showed it in both protocols. One source sent requests of 200 KB on many connections, while its answers were held up.
Another source at the same address, as behind a proxy, then got 429 for its first such request, "this node is receiving too much at once" (P67). In the binary protocol that also ended its connection.

## Cause

[A paced body or frame](flood-of-large-bodies.md) stays in the port's buffer while it waits. That buffer is shared out by token and address, since a source is not known while its request arrives.
The `Pacer` limited only the number of waiting requests, to thousands, and on a heap of 2 GB twenty of the largest frames fill the buffer. Requests of up to 16 KB were not affected, so the light senders of the drills never met this.

## Fix

All waiting requests together get half of the buffer. The `Pacer` knows their sources, and shares that half out by token and source. A request that would have to wait and finds no room gets 429 at once.
Both protocols now use one `Pacer`, so that they cannot take a half each.

While a request is still arriving, its address goes on standing for its source, [as it always has](../../../../docs/design/overload.md#sharing-under-overload).

## Cost

On a heap of 2 GB, a source with more than about 18 MB waiting on one node gets 429 sooner, and sends those bytes again. A source that uses both protocols from one address has one window for both.

## Test

`BinaryTest.framesThatWaitLeaveRoomForAnotherSourceAtTheirAddress` and `LimitsTest.bodiesThatWaitLeaveRoomForAnotherSourceAtTheirAddress` both failed before the fix.
`PacerTest.aWaitingBodyLeavesRoomForOtherSourcesAndGivesItsOwnBack` covers the accounts.

## Review

Another engineer checked only the change to `ParsersTest`, whose port's buffer grew from 1 to 64 MB. With the old size, `soIsOneThatCutsItsBodiesSmall` fails, since its source is now refused.
But that test holds 1.5 MB of bodies at once, which such a port could not, so the old size was wrong. Its assertions are unchanged.

Another reader ran `ParsersTest` with its old buffer of 1 MB: `soIsOneThatCutsItsBodiesSmall` then gets the new 429, which is the stated cost. That number was unused before and is below any real node's, and with 64 MB no refusal can stand in for the pacing, so the test is as strict; so are `PacerTest` and `OpenApiTest`, by reading.
The `Pacer` itself was only read, which left one suspicion about several floods at once. That was [shown and fixed later](floods-fill-the-waiting-room.md).

## Later

[Credit](../../../decisions/ingest/flow-control.md) has replaced the `Pacer`. That entry says where these tests went.
