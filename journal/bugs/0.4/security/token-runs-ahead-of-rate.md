# A token could run far ahead of its rate

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A token that was limited to 1,000 events a second saved 1.2 million in two seconds, in 60 gzipped batches at once. Adding another token then forgave the debt (P85).

## Cause

The rate was checked before a body waited for a parser, and charged afterwards without a second look. Each reload of the file made new buckets.

## Fix

The charge itself now refuses when the bucket is empty, in one step. The batches of a trace export are charged together. A token keeps its bucket through reloads, and its debt through a change of its rate.

## Cost

A batch may now be parsed and then get 429.

## Test

`GrantTest.batchesThatPassedTheFirstCheckTogetherDoNotAllGetIn` and `aChangeToAnotherTokenForgivesNoDebt`.

## Review

Someone else read the fix, and found no way to send events that skips the charge.
