# An entry that was lost in mid-window stalled its group's export

Status: fixed in 0.7. The window becomes a gap, and the export goes on.

## How it showed

It was a known issue, by reading. I damaged one entry amid 60,000 events on a real node and gave it up. The exporter of 0.6.0 failed after three minutes with "Premature EOF", and never reached the next windows.

## Cause

A replay's status is sent with its first bytes, and the binary form cannot say why it ends.

## Fix

After a replay has broken off, the exporter asks for it as CSV with a filter that nothing passes. That answer is silent until the end, so its status speaks for all entries. It needs nothing new of a node. In the same trial the export named the gap, had the later events, and exited with 1 after four seconds.

## Cost

The whole window is a gap, also its events that are left. A proxy that speaks HTTP/1.0 to the nodes cannot pass that question on, so behind one the group still waits until the window expires.

## Test

`ClusterSourceTest.aReplayThatBreaksOffIsAGapOnlyIfTheNodeThenSaysSo` and `ReplayTest.csvWithoutEventsHasTheStatusOfALossAtItsEnd`.
