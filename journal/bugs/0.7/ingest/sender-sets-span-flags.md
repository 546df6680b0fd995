# A sender could flag its events as sampled or doubtful spans

Status: fixed in 0.7.

Two outside tests found that form 6 took the flags 1 and 4, though its page allows only 2. One such event took `certain` from its window, and made another team's objective `unproven`. The older forms took them too.

## Cause

Frames, pieces between nodes and log entries shared one parser, and the last two must carry the flags of spans.

## Fix

The port refuses a frame of any form that has them, with 400 and the field `flags`. Pieces and logs are read as before, so a log of 0.6.0 that holds such flags gives the same results.

## Cost

One pass over a batch's flagged events.

## Test

`BatchTest.aSenderMayFlagOnlyFailuresInAnyForm`.
