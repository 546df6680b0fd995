# Logs that were slow to open on every node never came to rest

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation each opening of a log was made to take 3.5 s or more, as it might with slow voters, and one of three nodes was paused once. Logs then changed hands 46 to 52 times in five minutes, with no end in sight (P61).

## Cause

It came with [the early second try](failing-takeover-keeps-log.md). A node that is offered a log had about 3 s to open it. It lost the log, went on probation, and was offered the log again afterwards.

## Fix

An offer says whether its sender has been slow at a second try within twice the longest probation. Two nodes have then been slow, so the taker gets the 12 s of a second try.

## Cost

Offers have one more field. For those three minutes, a taker that cannot open the log at all keeps it for 12 s. The first try is still cut short, and its 3 s are lost.

## Test

`FailingRecoveryScenariosTest.logsThatAreSlowToOpenEverywhereComeToRest`. In the runs above, the logs now come to rest within a minute.

## Review

Someone else only read the fix, and found no fault. The simulation's new delay of a takeover is off in all older tests.
