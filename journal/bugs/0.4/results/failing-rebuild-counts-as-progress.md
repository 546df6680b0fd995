# A window that was lost midway held all results for a minute

Status: fixed.

## How it showed

Found by a tester of [the fix that caused it](../windows/backlog-lacks-working-groups.md), on real nodes. All crashed in the middle of a window, and two members of some groups' segments were given up. The third still had that window's first entries.
In three runs of four, the partial result came 61 to 67 s after all groups served, where it had taken 8 s before that fix (P62). Later results waited behind it.

## Cause

Each request of the publisher made the owner try to make the part again. Each try read the intact entries, which counted as progress, and then failed at the lost ones. So the deadline was put off by the whole of `max_wait`.

## Fix

Once an owner has called a window lost, no progress of its group puts that window's deadline off. The windows behind it keep their whole wait.

## Cost

None.

## Test

`GivenUpScenariosTest.aWindowThatIsLostMidwayIsAwaitedOnlyUntilItsDeadline` fails without the fix. In the tester's case, run once more on real nodes, the partial result came 5.3 s after all groups served.

## Review

A tester who did not write the fix ran the first case five times on real nodes. The partial result came 1.4 to 4.9 s after all groups served. In the four runs in which that was checked, it lacked exactly the groups whose replay of that window got 410.
A node that returns with the entries during the wait was not tried. The changes to the simulation's logs leave the other tests as they were.
