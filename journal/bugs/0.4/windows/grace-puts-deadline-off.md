# A longer grace put the deadline of a result off

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

Seen by a reviewer, in one of 400 random simulations with one faulty node: with a grace of 2 s, a result took 12.57 s, where 11 s are promised (P60).
In 160 new runs of an owner that stalled and often failed then, with graces of 0.5, 2 and 5 s, eight results took 11.0 to 14.5 s. All eight had one of the longer graces.

## Cause

Both rules of [the deadline](../../../../docs/design/failover.md#the-deadline-of-a-result) counted from the end of the grace, and added up to 11 s only with the default of 0.5 s. The promise counts from the window's end.

## Fix

`ResultDeadline` counts both times back from 11 s after the window's end. In the same 160 runs the latest result took 10.05 s.

That goes for a grace of up to 7 s. With a longer one, a healthy cluster may already need more than 11 s, since a window waits for the grace (P34) and then up to 3 s for senders that were held up (P36). A hurry would then only redate events, so the times still count from the grace. That is [an open bug](long-grace-misses-deadline.md).

## Cost

With a longer grace, an owner that stalls loses its logs sooner than before: the 160 runs had 277 takeovers against 276. Its heir also waits less long for a backlog.

## Test

`StutterScenariosTest.aLongerGraceDoesNotPutTheDeadlineOff`.

## Two other sightings

The same 400 runs had logs that changed hands three or four times, where P61 allows two takeovers. We counted the causes in 280 new runs. With one faulty node no log moved more than twice.
After a short fault of one node and then a failure of another, some moved three times, but at most two of those were takeovers, and the rest were planned moves.

On real nodes, ten short pauses of different nodes in turn had once made a result take 13.3 s. In 60 simulated runs of that pattern one result took over 11 s, namely 12.6 s, and we traced it.
Eight pauses, of all five nodes, fell between the window's end and its result, and they renewed the wait for a punctual sender that was behind, as P36 demands. So that is no case of one node at fault. The real run itself was not traced.

## Review

A tester who did not write the fix ran three real nodes with a grace of 4 s, and killed, stopped, paused and cut off one node at a time, in 47 steps. All 71 results were complete, and the latest took 10.1 s. The code before the fix was not run in this way.
