# After a crash of all, a log waits for a member that stays away

Status: fixed with four copies, the default on five or more machines; open with three.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All five nodes lost power, and one that was no voter stayed away. The logs of which it was a member, the results among them, waited for it, and `status` said so. They went on once it was back. Otherwise it takes `magpie give-up`.

## Cause

[A bookie that has restarted does not trust its disk](../docs/design/storage.md#a-bookie-does-not-trust-its-disk), so it cannot say that it never had an entry. A takeover then needs the answers of all three members.

## Why no fix is possible

Take members a, b and c. In the first run, all lose power at some moment t, and b stays away. In the second, c is paused at t, a and b give a receipt for an event e, and then all lose power. The disk of a is put back to t, which is the one old disk that is allowed, and b stays away.
Now a and c hold the same bytes in both runs, their voters' included. To go on publishes e's window without it in the second (P2), and to wait needs an operator in the first (P59). We wait, since that can be ended and loses nothing.

## Test

`BadDiskTest.afterACrashOfAllALogGoesOnWithoutAMemberThatStaysAway` is expected to fail. `WaitingIT` shows that `give-up` ends the wait.

## Review

Someone else only read the argument, and agrees. The second run needs just one old disk, which P2 allows.

## With four copies

The proof above is about three machines, and stands for three copies, as does the test that is expected to fail. [Four copies](four-copies.md) end the bug, and `FourCopiesTest.afterACrashOfAllALogGoesOnWithoutOneMemberAndWithAnOldDisk` tells the same story with them. `FourCopiesIT` does it on five real nodes.
So the deployment that removes it is storage on five or more machines that do not lie in exactly three zones, or `copies = 4` on four or more.
