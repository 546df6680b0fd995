# An index that was deleted as soon as it was made was never missed

Status: fixed.

Found by one who read the newest tests for races, and then repeated them on crowded cores.

## How it showed

`DeletedLedgerTest` failed in five of nine runs. Four times it waited a minute for a deleted index to return. Once it could not read from the node whose file of entries had returned.

## Cause

The first was the product's fault. [The watch](storage-files-deleted-unnoticed.md) looked for a ledger's files before and after a checkpoint, and remembered those that it found.
The first checkpoint makes the index. If that was deleted before the checkpoint had synced it, the watch never saw it, and so never missed it.

The second was the test's. It took the file's return for the end of the repair, but an entry that is still to be written makes the file anew too. The test then read from the node just as its storage started again.

## Fix

After a checkpoint the watch expects both files, whether or not it has seen them.

The test now first waits until the node has started its storage again. It demands all that it did before. Each wait has its old limit, but with that new wait the file has up to two minutes to return, where it had one.

## Cost

None.

## Test

`DeletedFilesTest.aStoreWhoseIndexIsDeletedAsSoonAsItIsMadeKeepsItsEntries`, in the package `bookie`, failed in both runs without the fix. With the fix it does not matter when its deletion comes.

## Review

A tester who did not write the fix saw no false alarm in five minutes on three real nodes under load, with a retention of 8 s and a cap on their size, through 19 stops, three crashes and two pauses. By reading there can be none, since every commit makes both files, and the store deletes ledgers only on the thread that commits.
The deletion of a new index was not staged on real nodes. `DeletedLedgerTest` only gained a demand, so it is as strict as before.

A second tester who did not write the fix read the test's change, and agrees that the old test was wrong. The new wait has a minute of its own, so the file now has up to two minutes to return where it had one.
