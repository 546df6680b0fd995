# A restore that did not fit left the cluster full for good

Status: fixed in 0.7. On full disks, an unfinished restore loses its pieces.

## How it showed

An outside test of the operator's tools restored 9 MB of summaries into disks of 10 MB. From then on every batch got 503, also after a restart, and `--results-only` was refused too.

## Cause

Only a new plan freed the pieces, and a new plan needed room.

## Fix

When the publisher finds the disks full during a restore, it records a plan without pieces in its place, ends the segment and trims. The command then gets 409 with advice. Merely setting the progress back would have had it fill the disks for ever. The record has the old form, so 0.6.0 reads it.

## Cost

Events are refused for a few seconds. A restore starts over if anything else fills the disks meanwhile. An abandoned one keeps its pieces until room is short.

## Test

`RestoreCommandTest.aRestoreThatFillsTheDisksGivesTheirRoomBack`. In the tester's script, `--results-only` worked three seconds later, and events were taken.
