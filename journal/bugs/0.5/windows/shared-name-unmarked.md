# Windows lacked a stranded worker unmarked, if another had its source name

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

Each of four servers had two workers without watermarks, and one knew only a node that was killed. Windows had half of their events. Their marks ended after 30 s, or never began if each event was posted at once.

## Cause

A name counted as shared only for 30 s after two of its batches had overlapped. The fault ended the overlaps, and single events never overlap.

## Fix

Sessions that take turns show a shared name too, and only time out of doubt ends that.

## Cost

Exporters have no sessions. If several share a name and their exports never overlap, they still pass for one.

## Test

`RosterTest.aStrandedWorkerOwesForAsLongAsAnotherOfItsNameGoesOn` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
