# Events that were redated into a window hid what it lacked

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

A window lacked 403 of its own 4,769 events, and was not marked. It also held 101,000 redated ones.

## Cause

The 1% was taken of all its events.

## Fix

Results and queries take it of the events of the window's own time.

## Cost

None known.

## Test

`CutShortScenariosTest.eventsThatWereRedatedIntoAWindowDoNotHideWhatItLacks` failed before.
