# On four machines in three zones, hung disks in the large zone stopped every log

Status: fixed. It came with [receipts at all three there](../../../decisions/storage/resumes-by-deployment.md#three-zones-two-of-them-with-one-machine), and was found by an outside test of that change. No release had it.

## How it showed

The file systems of both machines of the large zone were frozen. There was no receipt and no result until they were thawed, in 4 of 5 runs. 0.4.0 paused for 0.6 s. Nothing was lost.

## Cause

A writer falls back to two copies only once neither machine takes entries. It saw a hung disk only if one ledger had waited three seconds for it. But the machine outside the open segment gets only new ledgers' markers, and those are given up no later than that.
We had tried that zone killed and paused, and had only reasoned about its disks.

## Fix

A machine also takes no entries if it was found slow over three seconds ago, and has synced nothing for this node since. That needs no ledger to go on waiting, and does not lapse.

## Cost

Receipts still pause for those three seconds. A shorter time would let a zone that is merely slow lower the quorum.

## Test

`UnevenZonesTest.receiptsGoOnWhileTheDisksOfTheLargeZoneHang` failed before.
In the tester's case, receipts now pause for 6.0 to 6.2 s, in three runs.
