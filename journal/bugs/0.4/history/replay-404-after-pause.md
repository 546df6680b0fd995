# A node that woke from a pause answered 404 to the replay of a published window

Status: fixed.

## How it showed

Found by a tester of the core, on real nodes. A node was paused for 9 s, and then asked for the replay of a window that another node had shown and replayed. It answered 404, "has not ended", to 4 of 9 requests, and to 8 of 9 if it was also cut off (P42, P46).

## Cause

A replay asks each group's owner what is sealed, and chooses between 503 and 404 by the node's time. After a pause that time is behind until the voters have answered, and the node still takes itself for the owner. So both were stale, and nothing confirmed the 404.

## Fix

Before a replay gets 404, the publisher must confirm that its last window is not published, as for a result. Otherwise it gets 503. A test of the clock alone would not do, since the clocks of a suspended machine may have stood still.

## Cost

A replay of a window that has not ended costs one confirmation, and gets 503 in place of 404 while the publisher or the voters are out of reach.
A node whose time is behind can still give 404 for a window that is sealed but not yet published. No node has shown such a window.

## Test

`HttpTest.aReplayGets404OnlyIfThePublisherConfirmsThatItsWindowIsNotPublished` failed before the fix. In the tester's case with the pause and the cut, all nine requests now got 503.

## Review

A tester who did not write the fix paused each of three real nodes twice for 9 s, and asked it for replays as it woke. Seven got 200, five got 503 and none got 404; the other 90 met the limit on replays at once. Windows in the future still got 404.
