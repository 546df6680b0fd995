# A test of tombstones waited for a repair that needed a writer

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`DamagedCopiesTest.aTombstoneIsReplacedOnceItsEntryHasReturned` failed once on a busy machine. A node counted a segment as short for a minute, and named no problem.

## Cause

The test was wrong. It starts a node that was given up, takes the log over, closes that writer, and waits for the node's repair. The node ends its write-off in its first round of repair, and from then on distrusts all older ledgers.
If the takeover came first, the open segment was one of those. Only a writer can close an open segment, so the node rightly went on counting it. In a cluster every log has an owner, which moves on at once.

Holding back the node's read of the write-offs until after the takeover gave the same failure.

## Fix

The writer stays until the repair has ended. What the test demands and how long it waits are unchanged. It passed with the read held back.

## Cost

None.

## Test

That one, and `whatANodeBringsBackAfterItWasGivenUpIsNeitherHiddenNorOverwritten`, which begins in the same way.

## Review

Someone who did not write the change delayed the end of the write-off by 3 s. Both tests then failed in their old form, with the message first seen, and passed in the new one, so the race was the test's.
No assertion or limit changed. With the replacing of tombstones taken out of the product, the new form of `aTombstoneIsReplacedOnceItsEntryHasReturned` fails, as it should.
