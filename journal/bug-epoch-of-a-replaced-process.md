# A replaced process could prove that it owned a log

Status: fixed.

## How it showed

It was found by reading. While a process and its replacement cannot reach each other, both run for up to 18 s, and both begin a tenure for
each log of their id. Both could then vouch for `latest`, for a 404 or for a withdrawal.

## Cause

`Directory.isCurrent` compared only the log's epoch, and an epoch belongs to an id.

## Fix

It now also reads the record that each run signs when it starts, and is false once a later run has signed. A run signs before it takes any
log over.

By reading, one gap remains. A twin that stops within a minute withdraws its signature, so the first run counts as current again. If that twin had
taken a log over meanwhile, the first run learns of it only at its next entry.

## Cost

Each such proof reads two entries from the voters side by side, not one.

## Test

`MetadataTest.aReplacedRunHoldsNoEpochThoughItsIdDoes`.
