# A replaced process marked its successor as leaving

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A node was cut off and replaced. The old process was stopped just as its network came back. The new one then got no log until it was
restarted, though it called itself ready.

## Cause

The old process announced `LEAVING` in the member entry that both share, and no announcement leaves that state.

## Fix

A process announces nothing once a later run has signed. The write is one transaction with a check that the signed record has not changed.

At first the check merely came before the write, on the grounds that a successor which signs in between would register over it. But a successor at the same address finds nothing to change, and does not write.

## Cost

One more read for each change of availability.

## Test

`MetadataTest.aReplacedRunThatStopsDoesNotMarkItsSuccessorAsLeaving` and `aRunThatIsReplacedWhileItAnnouncesDoesNotMarkItsSuccessorAsLeaving`.

## Review

A second engineer showed that race with the second test, and made the check and the write one step.

A third only read that change, and found nothing.
