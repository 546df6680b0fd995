# Tombstones hid the entries of a node that returned

Status: partly fixed.

## How it showed

It came with [tombstones](bug-lost-entry-no-way-out.md). Two nodes were given up, and the third stored tombstones for the entries that it lacked. Then one of the two returned with its disk.
Readers on the third node were still told that the entries were lost. If the returning node lacked a single entry, its repair fetched a whole row of tombstones and wrote them over its intact entries.

## Cause

Reading and repair took a tombstone for as good a copy as the entry itself.

## Fix

A read that meets a tombstone asks every other member that is up, and prefers an intact entry. Repair ends a row of tombstones before the first entry that its own disk has.

The other members still keep their tombstones, and count them as whole copies. So such an entry has fewer copies than `status` says, and reads as lost while its node is away. A node that has meanwhile been replaced as a member is not asked at all.
Repair would have to look for tombstones again whenever a node returns from being given up. That was not tried, for lack of time.

## Cost

A read of lost entries asks all members that are up, and not only one.

## Test

`DamagedCopiesTest.whatANodeBringsBackAfterItWasGivenUpIsNeitherHiddenNorOverwritten`. `aTombstoneIsReplacedOnceItsEntryHasReturned` shows what remains, and is expected to fail.
