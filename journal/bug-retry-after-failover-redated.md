# A sender that tried the failed node again missed its window

Status: fixed.

## How it showed

A change to the publisher gave the simulation's seeds other stories, and one repetition of
`throughOneFaultAtTheCloseNothingIsRedatedAndTheResultIsSoonOut` then had two redated events. The code before that change failed in the same
way in one of 216 further seeds.

## Cause

After a takeover, a sender that is behind got only the grace from then. The simulated sender picks any node for each try, and in the run
that we traced it picked the dead one five times in a row.

## Fix

Such a sender now gets 400 ms more, which is how long a client waits for a silent node. No finite wait can cover every run of bad luck: one
of the 216 seeds still has redated events, which its result counts.

## Cost

After a takeover, a window for which a sender is behind may close 400 ms later.

## Test

`WatermarkScenariosTest.throughOneFaultAtTheCloseNothingIsRedatedAndTheResultIsSoonOut`, whose ninth repetition failed without it at this
commit.
