# All copies of a segment could come to lie on one machine

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Two storage nodes were replaced under their ids, one after the other, on a machine that had a third. `status` showed no short segments
after each repair. The loss of that one machine then took acknowledged events.

## Cause

Machines were compared only at the moment when members were chosen. A manifest names nodes, and a node may return on another machine.

## Fix

Repair now judges each segment by where its members are now (`Replicas`). Of members that share a machine, the one with the lowest id stays, and
a node on another machine copies the segment and takes the other's place. Until then each member counts the segment as short. A writer that
finds two of its members on one machine moves to a new segment.

## Cost

A node that moves to a used machine causes copying. If there are too few machines, the segments stay short, which is the truth.

## Test

`ReplicasTest.aMemberThatReturnsOnAnothersMachineIsReplaced` and `aWriterLeavesMembersThatItFindsToShareAMachine`.

## Review

Someone else only read it, and found no fault.
