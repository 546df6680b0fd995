# A new ledger in an external BookKeeper inherited a forgotten one's entries

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in a test. BookKeeper's metadata was put back to before its first ledger, in which one log had ten entries. Another log then got three entries, and its next owner began at index 10: seven entries of the first log had become its own.

## Cause

Ledger ids came from a counter in that metadata, which repeats itself after going back. The bookies keep the old entries until their next garbage collection, and a takeover takes whatever they hold under the id.

## Fix

An id is now the counter's number followed by 24 random bits, far above the ids of BookKeeper's other users. Ids still rise, and a repeated number meets its old ledger once in 16 million times.
Asking the members whether a new ledger is empty would not do, since one of them may be away.

## Cost

BookKeeper files its ledgers by the digits of their ids, so each ledger takes up to three entries in ZooKeeper instead of one.

## Test

`ExternalBookKeeperTest.aNewLedgerDoesNotInheritTheEntriesOfOneThatBookKeeperHasForgotten`.

## Review

Someone else only read the fix, and found no fault. The tests try the long ids with BookKeeper's hierarchical layout only.
