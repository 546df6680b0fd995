# A planned move of a quiet log counted as a long outage

Status: fixed in 0.6.

`CleanRestartScenariosTest` failed with about one seed in 3,000: a result came after 1,535 or 1,547 ms, where 1,500 are allowed.

## Cause

A new owner takes the time since the log's last entry for an outage, and may hold a window for five times as long while late batches come. In seed 1111 at d73b4dc4, a log moved by the plan just after a window's end.
The move took 73 ms, but the log had been quiet for 406 ms, so the window could be held until 1,740 ms. Two retries that a stopped node had caused came at 526 and 999 ms, and each held it for half a second more.

## Fix

An owner that offers a log by the plan is well, so the outage now begins with its last such offer, or when the window was due if that is earlier. Urgent offers, and what is marked `cut_short`, are judged as before.
With this change alone, that result comes after 539 ms.

Our first guess was to hold planned moves back near a window's end. But with windows of a second nearly every move lies there, and the wait was wrong wherever the move lay.

## Test

`TroubleWatchTest.aQuietLogThatMovesByThePlan...`, and the scenario's 1,500 seeds.
