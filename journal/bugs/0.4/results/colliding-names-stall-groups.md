# A limited token could freeze a group's thread with colliding names

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

On a secured cluster, a token with limits on its sources, regions and rate made results partial with one batch every five seconds.

## Cause

It is the fault of [the colliding merchants](../ingest/colliding-merchants-stall.md). A sender could force the costly count in an idle group, by listing a region thousands of times.

## Fix

The same. The count can still be forced, but it now takes time in proportion to the batch.

## Cost

None.

## Test

`CollidingNamesTest`.

## Review

Someone who did not write the fix read the forced count and the new tables for spans, whose keys can all be ordered. On three secured nodes the first attack was run again:
other senders got 300 of 300 receipts, and every result was complete within 0.6 s.
