# A second hang of the compute threads is found late

Status: open.

## How it showed

By reading `WatchedExecutor`, and then in a unit test. After a task that hung for 30 s and then ended, a second hang a minute later was
still not noticed after 11 s. If that node is the publisher, results are late for up to twice the length of the first hang.

## Cause

The limit for a task is twice the time of the slowest one in the last two minutes, and a hang that ends looks just like slow work.

## Fix

None yet. A fixed limit would send a log round for ever if its lawful work takes longer. A limit that only doubles with each slow task would
find the second hang after 8 s, but would move the logs of a node with very slow work three times instead of once. We have not tried that.
Comparing the task's processor time with its elapsed time might tell the two apart.

## Cost

None.

## Test

`OpenFailoverBugsTest.aSecondHangOfTheComputeThreadsIsFoundAsSoonAsTheFirst` is expected to fail.
