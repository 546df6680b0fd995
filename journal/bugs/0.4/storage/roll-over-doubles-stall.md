# A segment that comes of age during a stall makes results later still

Status: fixed.

## How it showed

Found by the author, in the simulation. In `OverloadScenariosTest.aStruggleOfMostMachinesMovesEachOfTheirLogsOnce`, two of three nodes need 1.5 to 3 s for each round trip to storage, and results may be 6 s late.
Its own six seeds passed, but 3 of 40 did not, with up to 7.5 s. So any change to the course of the simulation could fail the test.

## Cause

The segments of all logs came of age five seconds into the stall. A roll-over sends the pending entries to the new ledger too, and acknowledges nothing until its members have the manifest's tail.
That is one more round trip, which is usually unnoticed, and here cost over two seconds. A result paid it in a group's log, and again in the results log if the publisher was slow too.

## Fix

While even the quickest member has left an entry unanswered for 200 ms, a segment may grow up to 15 s older. By then the stall has passed, or standbys have taken the logs.
The other reasons to roll over are as urgent as before: the size, spent disks, and a member that is down, restarted, slow or full. A roll-over for one of those, or one that had begun before the stall, still costs its round trips.

A first attempt assumed that the members were taken for slow by chance, and made that harder. It changed nothing, since the age was the reason.

## Cost

While storage is slow, data may outlive its retention by 15 s more.

## Test

`OverloadScenariosTest.aStruggleIsNotMadeWorseByRollingOver` fails without the fix. With it, all 40 seeds of the first scenario kept their limit: the worst took 5.7 s, and 37 of them under 4 s. It was not tried on real nodes.

## Review

A tester who did not write the fix paused all three storage nodes together, for 0.6 to 1.2 s at a time, in three spells of 20 to 30 s. Segments came of age meanwhile, and all nodes crashed after two of the spells. No event that was checked was lost or doubled, no result was partial, and old segments were still trimmed.
The segments rolled over at about their usual age, presumably in the moments between two pauses when all entries were answered. A steady delay, at which the fix aims, was not tried, so this does not confirm its gain on real nodes.
