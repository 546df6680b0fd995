# A node whose compute threads hung kept its logs, and took more

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A publisher whose compute threads were stopped published nothing for as long as we watched, and called itself ready. A standby in that state
claimed logs and never ended their replay, so every later result was partial.

## Cause

Stalls were measured on the loops and on the way to storage, but not on the pool that decodes, folds and replays.

## Fix

`WatchedExecutor` notes when each of the pool's tasks was handed in. A task is overdue after four seconds, or after twice the time of the
slowest recent one, so that work which is merely slow does not send a log round for ever. A node with an overdue task is unready, stands by
last, and says so in `status`. The overdue time is a stall of the logs that it is recovering, and of its other logs once results are late.

At first we left groups that serve alone, since standbys can make their parts. With windows of one second the standbys did not keep up, and
results were partial.

## Cost

One lock and one map entry for each task of the pool. A result is about six seconds late before the log moves.

## Test

In `FailoverScenariosTest`: `aPublisherWhoseComputeThreadsHangLosesItsLog`, `aNodeWhoseComputeThreadsHangTakesNoLog` and
`aNewOwnerWhoseReplayFindsNoThreadLosesItsLog`.

## Review

A second reader found that [a hang which has ended hides the next one](../results/second-hang-found-late.md) for a while. That has been fixed since.
`aNodeWhoseComputeThreadsHangTakesNoLog` also passed only narrowly, and failed once its story changed: the hung node's groups moved 3.2 s after a
result was due, since two seconds of allowance came on top of the detector's own. The allowance is now 800 ms, so they move after two seconds.
