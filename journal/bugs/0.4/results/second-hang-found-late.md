# A second hang of the compute threads was found late

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading `WatchedExecutor`, and then in a unit test. After a task that hung for 30 s and then ended, a second hang a minute later was
still not noticed after 11 s. If that node is the publisher, results are late for up to twice the length of the first hang.

## Cause

The limit for a task is twice the time of the slowest one in the last two minutes, and a hang that ends looks just like slow work.

## Fix

A slow task raises the limit only as far as the compute threads really worked meanwhile: its time counts up to eight times their processor time, which leaves room for crowded processors.

A fixed limit would send a log round for ever if its lawful work takes longer. One that doubles with each slow task would find the third hang as late as this one.

That left a thread that spins, or hangs while others work hard, and a hang after work that really was slow. No node can tell those from slow work by itself, but another node can try the same work.
So a task that is over four seconds old, whatever the limit, now puts its node under [the deadline of a result](../../../../docs/design/failover.md#the-deadline-of-a-result): 6.9 s after a window's end, a standby takes the logs.
A standby whose own compute threads have been as slow in the last two minutes does not, so lawful work does not go round.

## Cost

Each task reads the processor time of the compute threads twice. Slow work that gets less than a sixteenth of a processor is taken for a hang each time.
Where a lawful fold takes over 6.4 s, each standby tries it once, which makes that result later still.

## Test

`WatchedExecutorTest.aSecondHangOfTheComputeThreadsIsFoundAsSoonAsTheFirst`, and beside it `slowWorkIsNotTakenForAHangTwiceEvenOnCrowdedProcessors`.
`SlowComputeScenariosTest.aSecondHangAfterOneThatKeptAProcessorBusyDelaysNoResultForLong` fails without the deadline, and `workThatIsSlowOnEveryNodeDoesNotGoRound` without its exception.
The unit test of a hang beside working threads used to ask for the limit itself after 11 s, and now asks that the task count as slow after 4 s.

## Review

A second engineer read the fix, found the moved test stricter than before, and wrote the one that shows what is left.

A third made every fold take 7.5 s, and found that the logs [went round every two minutes](slow-folds-go-round-again.md), which is now fixed. [The first round](../../open/slow-folds-go-round-once.md) remains.
