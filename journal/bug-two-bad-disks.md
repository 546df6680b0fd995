# Two disks that go back together lose events without a sign

Status: open.

## How it showed

The documents admit it. Ten entries are acknowledged by two members while the third is away. Both disks are then put back, and the next takeover ends the log ten entries early.

## Cause

A receipt follows two syncs, so two disks are all that knows of an entry.

## Fix

The entries cannot be saved: after the fault, every disk holds exactly what it would hold had they never been sent. For the same reason no sign can be certain, unless a third machine syncs something before each receipt. That
would stop all writes whenever one of three machines is down.

A partial sign is possible. Each bookie could record with [its mark](../docs/storage.md#storage-does-not-trust-the-metadata) how far it has synced each open ledger, and a takeover could then refuse to end a log below that. It
would catch losses of over a second while the voters' quorum survives. With three machines, two old disks are also two old voters, and the third node's marks then show the step back if it was running. The record for each ledger was not built.

## Cost

None.

## Test

`BadDiskTest.twoDisksThatGoBackTogetherLoseNothingWithoutASign`, which is expected to fail.
