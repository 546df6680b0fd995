# A tiny sender with one watermark in each window marked windows when it ended

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

It had 40 of each window's 20,040 events, and marked two windows of a healthy cluster.

## Cause

Its latest rate faded only as its watermark moved, so a whole window's events passed for those of half a second.

## Fix

It fades with the later of the watermark and the events' own times.

## Cost

None known.

## Test

`RosterTest.rareWatermarksMakeNoSurge` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
