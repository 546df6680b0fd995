# A tail's file was overlooked after very many starts

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading. The ledger counter [jumps at each start](../voters/drill-ledger-has-same-id.md) of a storage node. After about 120,000 starts in a cluster, a bookie would no longer have loaded or deleted the tails of its earlier runs.

## Cause

A tail's id then has nineteen digits, and the store listed only files with up to eighteen.

## Fix

It lists those too.

## Cost

None.

## Test

`LedgerFilesTest.aTailIsFoundAfterTheLastJumpOfTheLedgerCounter`.

## Review

Someone else read the fix and worked out the ids. The counter stops jumping at half of the ids below the first tail's, so no tail's id exceeds 1.8 × 10¹⁸. The pattern takes all of those, and no number that is too large to parse.
