# A second hang of the compute threads is found late

Status: partly fixed.

## How it showed

By reading `WatchedExecutor`, and then in a unit test. After a task that hung for 30 s and then ended, a second hang a minute later was
still not noticed after 11 s. If that node is the publisher, results are late for up to twice the length of the first hang.

## Cause

The limit for a task is twice the time of the slowest one in the last two minutes, and a hang that ends looks just like slow work.

## Fix

A slow task raises the limit only as far as the compute threads really worked meanwhile: its time counts up to eight times their processor time, which leaves room for crowded processors.

A fixed limit would send a log round for ever if its lawful work takes longer. One that doubles with each slow task would find the third hang as late as this one.

**Still open:** a thread that spins, or one that hangs while others work hard, looks like slow work once it ends. The processor time of each task by itself would tell the second case apart. That was not tried.

## Cost

Each task reads the processor time of the compute threads twice. Slow work that gets less than a sixteenth of a processor is taken for a hang each time.

## Test

`WatchedExecutorTest.aSecondHangOfTheComputeThreadsIsFoundAsSoonAsTheFirst`, and beside it `slowWorkIsNotTakenForAHangTwiceEvenOnCrowdedProcessors`.
`soIsOneAfterAHangOfOneThreadBesideOthersThatWorked` is expected to fail.

## Review

A second engineer read the fix, found the moved test stricter than before, and wrote the one that shows what is left.
