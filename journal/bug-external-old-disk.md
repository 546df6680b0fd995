# An old disk in an external BookKeeper or ZooKeeper lost acknowledged entries

Status: partly fixed.

## How it showed

The documents admitted it. With the last ten entries on two bookies, one of them put back and the other away, a takeover ended the log ten entries early.

## Cause

Magpie left recovery to BookKeeper, which believes any bookie that says it lacks an entry. Nothing checked an external ZooKeeper at all.

## Fix

Each ledger records the ZooKeeper registration of each member. Magpie's own recovery runs first, and believes a denial only if the bookie still has that registration. Writers leave a ledger when a member registers again.
An external ZooKeeper that goes back is caught by [the storage nodes' marks](bug-second-line.md), if the storage is Magpie's own.

Two ways remain, and both lie inside BookKeeper. Its auto-recovery closes ledgers by its own rule. And a bookie with an old disk takes appends for a ledger whose fence it has forgotten, so a deposed writer that has not heard of
the restart can get an acknowledgement. To rule that out, every append would have to wait for ZooKeeper. With both services external, nothing checks the metadata.

## Cost

A new ledger costs a read of each member's registration, and a takeover one for each denial. A log waits for an absent bookie if another member has restarted since its segment began. BookKeeper must keep its metadata in ZooKeeper.

## Test

`ExternalBookKeeperTest.aBookieWithAnOldDiskIsNotBelieved`. `aLedgerThatBookKeeperClosesOnTheWordOfAnOldDiskLosesNothing` shows the first remaining way, and is expected to fail.

## Review

Someone who did not write the fix read it and its tests, and found no further fault. No new attack was run.
