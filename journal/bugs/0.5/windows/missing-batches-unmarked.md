# A window lacked a third of a sender's numbered batches, and was not marked

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

A sender with watermarks posted to three nodes in turn, and one was paused. Every third window had 1,386 of its 2,000 events, and was not `cut_short`.

## Cause

A gap counted only if it lay before the first batch whose watermark was in the latest window. If the watermark had not yet reached the window's end, that is the window's first batch.

## Fix

Until the watermark has reached the end, any missing batch counts.

## Cost

None known.

## Test

`RosterTest.aBatchThatIsMissingCountsThoughTheWatermarkHasNotReachedTheEnd` failed before, with 5 events owed of 100.
The tester's script then no longer showed the bug on real nodes, in one run.
