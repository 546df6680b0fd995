# One unreadable block kept a node's store down for good

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Reads of one block of a ledger's index failed with EIO. Repair fetched the entries again, the store stopped, and every later start failed with
"ledger … is damaged". On a file system with checksums, rot in the last block of a ledger's entries did the same. The cluster was left on two copies, and waited
for that node after the next crash.

## Cause

To add an entry, the store reads the index and writes it back, and the file system reads the last block of the entries in order to write behind it. The entries
that repair had fetched were in the journal, so each start tried that again. Only an unreadable journal was ever given up.

## Fix

Before a replay adds to a ledger, it reads those blocks. If that fails at five starts, it copies the file into a new one, block by block, and renames that over it. An unreadable block
of the index becomes slots that say "lost", and one of the entries becomes zeros. The store thus goes on saying "damaged" of just those entries, and repair fetches them.

Deleting both files would have been simpler. But it throws away entries that can still be read, and which may be the last copies.

## Cost

The store is down for about six seconds. A bad last block needs room for one more copy of its file, at most 256 MB, for a moment.

## Test

`UnreadableBlockTest`, for which `FaultyDisk` can now spoil a block.

## Review

Someone else only read it, with a power cut at each step in mind, and found no way for a lost entry to pass for one that never came. If reads of an index's last block fail for five starts and then recover, that node's copies of its entries are gone all the same, and repair fetches them.
