# A replaced process marked its successor as leaving

Status: fixed.

## How it showed

A node was cut off and replaced. The old process was stopped just as its network came back. The new one then got no log until it was
restarted, though it called itself ready.

## Cause

The old process announced `LEAVING` in the member entry that both share, and no announcement leaves that state.

## Fix

A process announces nothing once a later run has signed. It checks that between reading the entry and its compare-and-set, so a successor
that signs in between registers over the write.

## Cost

One more read for each change of availability.

## Test

`MetadataTest.aReplacedRunThatStopsDoesNotMarkItsSuccessorAsLeaving`.
