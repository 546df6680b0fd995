# A stall of the machine failed the tests of voters

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

Of 60 seeds of `VoterSearchTest` from 91060, five failed in the same moment, with a voter "out of touch" beside one that was stopped. They passed when they were run again. Other work shared the processors.
The author of the fix then stopped the test's process three times for seven seconds, with `SIGSTOP`. Two of 16 stories failed with the same words. Nobody recorded whether the first run had really stalled.

## Cause

Those tests run all their voters in one process. If it stalls for over five seconds, just after a test has stopped one voter, the other two have both been paused beside a lost voter.
They then rightly [wait for it](../../open/pause-beside-lost-voter.md), but no test had asked for that fault.

## Fix

A voter is now given the elapsed time by which it measures how long it has been out of touch. A node gives it the real one. Voters that share a test's process get `RunningTime`, in which a stall of that whole process counts for a second at most.
A voter that a test stops or cuts off is still out of touch for as long as it really is, and one in a process of its own keeps the real time. No limit, seed or assertion has changed.

We also thought of letting a voter that stops cleanly tell the others, so that they need not fear it. But a stall just before the stop would still have failed a test, so that was not built.

## Cost

None for a node. Tests that start real nodes can still meet a stall of the whole machine.

## Test

`RunningTimeTest.aStallOfAWholeTestIsNoFaultOfItsVoters` stalls such a process for six seconds. It fails with the real elapsed time.
With the fix, 60 stories from seed 91060 passed while their process was stopped for seven seconds in every sixteen, up to twelve times.

## Review

A tester who did not write the fix read the change, and did not run these tests. They are as strict for every fault that they ask for. No assertion, limit or seed has changed, the waits for a voter to be out of touch use the voter's own time, and a voter in a process of its own keeps the real time.
They no longer meet a pause of all voters by chance, which they never asked for. A real node's time is still that of `System.nanoTime`.
