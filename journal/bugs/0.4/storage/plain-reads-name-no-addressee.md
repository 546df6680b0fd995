# A read could return an entry of another cluster's log

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading the code. The test below then showed it: a store of one cluster read an entry from a storage node of another.

## Cause

Appends and fences name their cluster and node in the place of BookKeeper's master key, but a plain read has no such field. Every cluster numbers its ledgers from the same start,
and the stranger's entry has a valid checksum.

## Fix

A plain read asks for the ledger under an alias, which is its id combined with 63 bits of the hash of the cluster's and the node's ids (`Addressee.aliasOf`). Only that node turns the alias back into the
right id. Any other looks for a ledger that it does not have. Putting the cluster's id into each entry's checksum would also have worked, but it would not name the node, and it would change what is on disk.

An external BookKeeper knows nothing of aliases, so it is read as before. Its ledger ids come from its own metadata, and keeping two BookKeeper clusters apart is its own task.

## Cost

It is part of format 4.

## Test

`BookiesTest.aPlainReadIsNotAnsweredFromAnotherClustersLedger`.

## Review

Someone who did not write the fix only read it, and found no read that a node of another cluster would answer from its own ledgers.
