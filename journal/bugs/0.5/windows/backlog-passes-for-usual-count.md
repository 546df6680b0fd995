# After a second outage, windows that got their whole backlog were marked

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

All nodes were killed for 18 s, and again a second after the results were current. Four whole windows of the second outage were `cut_short`.

## Cause

A session's events are counted from one seal to the next. So the first backlog became its usual count, and each normal window seemed to lack events.

## Fix

That count can rise only at a seal that comes on time, one window after the last, and only to the events that were not redated.

## Cost

A true rise during a fault is learnt one window later.

## Test

`RosterTest.aBacklogDoesNotBecomeTheUsualCountForTheNextOutage` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
