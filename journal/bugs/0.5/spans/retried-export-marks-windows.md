# An export that was refused, and retried in time, marked whole windows

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

Around faults, 52 of 236 whole windows of exporters were marked, and up to ten for one fault. That run was not traced, so it may have had further causes.

## Cause

An export has no number, so a refusal of one was never known to be made good. It counted against every window that was open at the time.

## Fix

It no longer counts once its source has been heard again and owes nothing by its times. That takes a steady source that is one sender, since senders that share a name hide each other's holes.

## Cost

For shared names and unread requests the false marks remain.

## Test

`CutShortScenariosTest.aRefusedExportMarksItsWindowUnlessItIsRetriedInTime` failed before in the case with the retry.
