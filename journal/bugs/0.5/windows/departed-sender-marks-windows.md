# A client that was closed properly marked every window while a node was down

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

A node was down, and a client was closed 5 s after its last event. All windows of the 100 s that were watched were `cut_short`. A sender that left just after a pause marked five.

## Cause

Its last, empty batch came after 3 s of silence, so it passed for a sender that had been held up, and entered the roster. There its far watermark was cut down to one window ahead, and it owed all later ones.

## Fix

The roster keeps a far watermark for longer than any doubt lasts. An empty batch with one shows no hold-up.

## Cost

None. If the last batch has events, its own window is still judged by its count, since a full buffer may have dropped some.

## Test

`RosterTest.aSessionThatIdlesAndThenLeavesWithAFarWatermarkOwesNothingInDoubt`. Neither case shows on real nodes any more.
