# Tombstones hid the entries of a node that returned

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It came with [tombstones](../ingest/lost-entry-no-way-out.md). Two nodes were given up, and the third stored tombstones for the entries that it lacked. Then one of the two returned with its disk.

- Readers on the third node were still told that the entries were lost. If the returning node lacked a single entry, its repair fetched a whole row of tombstones and wrote them over its intact entries.
- After a first fix for that, the third node still kept its tombstones. The entries had one copy while `status` called them whole, and a node that had been replaced as a member was never asked for them.
- If the returning node lacked the first entry of a row of tombstones, a reader was told that the whole row was lost.
- A bookie took a tombstone in the place of an intact entry from whoever sent one, such as a takeover that had been paused.

## Cause

Reading, repair and the bookie all took a tombstone for as good a copy as the entry itself.

## Fix

A tombstone now stands only for as long as no node that is up has the entry.

Repair's check stops at tombstones, and asks for each entry all that may have it: the members, and every node that was given up while the segment existed. It stores what it finds, and sends it to the others that answered with a tombstone.
It remembers which runs of those nodes it has asked. When another comes up, the segment counts as short until that one has answered too.

A read that meets tombstones asks the other members, and reports as lost only as much of the row as all of them lack. A bookie never writes a tombstone over an intact entry.

## Cost

A segment with tombstones is checked again whenever one of its possible holders returns, at one request for each tombstone and holder. While a member that is up has neither entry nor tombstone, a read steps over lost entries 16 at a time.
A node notices a return at its next round of repair, so up to a second later.

## Test

In `DamagedCopiesTest`: `whatANodeBringsBackAfterItWasGivenUpIsNeitherHiddenNorOverwritten`, `aTombstoneIsReplacedOnceItsEntryHasReturned`, `aTombstoneIsReplacedThoughItsNodeHasBeenReplacedAsAMember` and `aRowOfTombstonesEndsWhereAMemberHasAnEntry`. Also `TombstoneTest`.

## Review

A reviewer read the fix and its tests, and found no fault. The changed test waits for repair, and then demands more than before.
The tests' check that one node alone holds a log could keep a connection to another node that was being made as the link was cut; that race is closed.
