# A file was not kept for the operator if its name had been used before

Status: fixed.

Suspected by an outside review of what Magpie relies on, by reading.

## How it showed

A ledger is linked into `lost-segments`, with its shared file. A later start fails after its replay, and makes room by deleting every unused shared file. The next run numbers its files from the highest that is left, and so uses the number again.
When a second ledger was rescued, its shared file was skipped, and then deleted with the ledger. That was shown on a real store, with the failed start made by hand.

## Cause

`Disk.link` took a name that exists for proof that the file is kept.

## Fix

It compares the files. Another file of the same name gets `.2`, `.3` and so on behind it.

The review had proposed to store the highest number. That needs a write on a disk that is full just then. It would also miss the other ways in which a name comes back: a ledger's file that is salvaged or fetched anew, and a `store` that an operator has emptied.
Nothing else minds a number that returns. Journals are replayed before a new one begins, and a stale pointer leads to no entry with the right ids.

## Cost

None.

## Test

`SharedFilesTest.aSecondLedgerIsKeptThoughItsSharedFileHasTheNumberOfTheFirstOnes`, which failed before.
