# A test of leftover files did not repeat a write that lost its connection

Status: fixed.

Found by one who repeated the newest tests on crowded cores.

## How it showed

`LeftoverFilesTest.ourOwnSnapshotDoesNotPassUnderALaterName` failed with `CONNECTIONLOSS` before it had reached its subject.

## Cause

The test was wrong. It stops v0 and at once makes 600 writes through the node v1, so that v0 will be sent a snapshot. If v0 was the leader or held that node's session, the first write can lose its connection, and so can any other on a busy machine.
That is no fault of the voters: a caller of the metadata must try again.

## Fix

Each of those writes is repeated until it is answered. They are still 600, and what the tests demand afterwards is unchanged.

## Cost

None.

## Test

The three tests of that class, which all begin in this way.

## Review

A tester who did not write the fix read it, and ran nothing. The old test was wrong, since `Documents` lets a write fail. Only the preparation has changed, so the tests are as strict as before.
