# A restore drill that leaves out storage nodes fences the real logs again and again

Status: open. Found by an outside test of drills. 0.4.0 does it too.

## How it showed

The voters' disks were copied, and started on other machines. Two real storage nodes were left out of the drill, and it could reach them. In 4 of 4 runs the real writers were stopped 31 to 243 times in 70 to 90 s, and up to 36 of 48 real results were cut short. No event was lost.
With the storage ports closed to the drill, nothing happened. [An earlier entry](bug-drill-writes-to-real-bookie.md) admits only one such takeover.

## Cause

By the logs, the drill takes the real nodes' tails for segments that its own metadata has lost, and lists them again (`TailSurvey`). It fences them, the real writer opens others, and so on.
A bookie checks whom a request is for, but not who sends it.

## Fix

None was tried. A bookie could refuse callers that are no members at their address, as the peer port does. Requests would have to name their sender, and a node that has just joined must still be served.

## Test

It has none.
