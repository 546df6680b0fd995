# Ledgers that an external BookKeeper had moved were reported lost

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

After each bookie of a ledger had been decommissioned and had returned empty, reads failed although BookKeeper held three intact copies elsewhere.

## Cause

A reader asked BookKeeper's metadata only while a member in Magpie's manifest was not writable.

## Fix

When no member gives the entry, the reader looks the ledger up, and asks its present holders.

## Cost

Each read of a moved ledger first fails on its old members.

## Test

`ExternalBookKeeperTest.readsALedgerWhereBookKeeperHasMovedIt`.

## Review

Someone who did not write the fix read it and its tests, and found no further fault. No new attack was run.
