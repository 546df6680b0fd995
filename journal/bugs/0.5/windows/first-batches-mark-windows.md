# A session's batches before its first watermark marked whole windows

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

A sender sent one watermark after each window. Eleven seconds after it began, another node was restarted, and seven whole windows were marked.

## Cause

Its first batches entered the roster as a sender without watermarks, which then seemed to fall silent.

## Fix

A watermark removes the entry that its own session fed last, unless others share the name and are in doubt.

## Cost

Another sender of that name without watermarks has its habits learnt anew.

## Test

`RosterTest.theBatchesBeforeASessionsFirstWatermarkAreNoSenderOfTheirOwn` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
