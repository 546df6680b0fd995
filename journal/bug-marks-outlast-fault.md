# A whole window can be marked after a fault is over

Status: open, and not traced.

Found by the simulation's judge of `cut_short`, with fresh seeds.

## How it showed

In 4 of 201 runs, one or two windows lacked nothing and were marked, though they began over 5 s after the fault had ended. The seeds were 8018, 8042, 8051 and 8131.
All four had windows of 10 s, and senders without watermarks whose events come at random times. The faults differed.

## Cause

Unknown. A guess: a sender stays in doubt until it seems to have caught up, and a count that is low by chance, or a hole that was left over, both marks the window and keeps it in doubt.
[Doubt](cut-short-by-one-rule.md) ends a minute after its cause in any case.

## Test

None is marked as expected to fail, since any change of the random numbers would move the failure to other seeds. `ShortWindowScenariosTest` with `-Dseed=8000 -Dseeds=200` should show it.
