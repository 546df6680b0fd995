# A publisher did not notice that hung disks worked again

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in the simulation. Two disks of the results log hung for 12 to 24 s and recovered, and a group did not deliver. A publisher without groups then missed the deadline of the partial result (P62).

## Cause

A member that sits on a write for three seconds counts as stuck for a minute, or until it syncs something. Without a quorum no group is overdue, and trial writes were sent only for overdue groups.
So once the open trials had timed out, nothing was written that could have cleared the members.

## Fix

The publisher also sends trial writes for as long as the results log has no quorum.

## Cost

One small write a second to each member that is up, during such an outage.

## Test

`PartialResultScenariosTest.disksThatHaveComeOutOfAHangDelayNoPartialResult`. One of its three seeds failed before the fix.

## Review

A second engineer only read the fix, and found nothing.
