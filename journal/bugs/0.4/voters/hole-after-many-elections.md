# A hole in a voter's log went unnoticed after 255 elections

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A voter was away for 258 elections, and then got a snapshot from the leader. One bit of that snapshot flipped. The voter fell back to its older snapshot and log, and served without 603 committed writes.

## Cause

A history keeps only its last 255 epochs. The check for holes let any write follow a position in a forgotten epoch, even where the write's own epoch was known and said what must come before it.

## Fix

If the write's epoch is known, that decides. If it is forgotten too, a damaged snapshot between the two positions counts as a hole. A snapshot that vanishes without a trace from among forgotten epochs would still go unnoticed.

## Cost

None.

## Test

`HistoryTest.aHoleThatBeginsInAForgottenEpochIsStillAHole`. `DatabaseTest.aDamagedSnapshotAmongForgottenEpochsCountsAsAHole` has the rule for a forgotten write.

## Review

The engineer who had found the bug ran its case again on real voters, with 258 elections and the flipped bit. No write was lost.
