# A limited token could freeze a group's thread with colliding names

Status: fixed.

## How it showed

On a secured cluster, a token with limits on its sources, regions and rate made results partial with one batch every five seconds.

## Cause

It is the fault of [the colliding merchants](bug-colliding-merchants-stall.md). A sender could force the costly count in an idle group, by listing a region thousands of times.

## Fix

The same. The count can still be forced, but it now takes time in proportion to the batch.

## Cost

None.

## Test

`CollidingNamesTest`.
