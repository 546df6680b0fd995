# A replaced process could prove that it owned a log

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading. While a process and its replacement cannot reach each other, both run for up to 18 s, and both begin a tenure for
each log of their id. Both could then vouch for `latest`, for a 404 or for a withdrawal.

## Cause

`Directory.isCurrent` compared only the log's epoch, and an epoch belongs to an id.

## Fix

It now also reads the record that each run signs when it starts, and is false once a later run has signed. A run signs before it takes any
log over.

That left a gap, which someone who did not write the fix then showed. A twin that stops within a minute withdraws its signature, so the first run counted as current again, although the twin
might have published more. Now such a run first claims each log of its id once more, and withdraws only if that has succeeded. The first run then begins new tenures.

The proof reads the record before the epoch. In the other order, a twin that went between the two reads left no trace in either.

## Cost

Each such proof reads two entries from the voters in turn, not one. A node that stops within a minute of its start raises the epochs of the logs that it could not hand over, and waits up to a second for that.

## Test

`MetadataTest.aReplacedRunHoldsNoEpochThoughItsIdDoes`, `aRunHoldsNoEpochAfterATwinHasComeAndGone` and `aRunHoldsNoEpochIfATwinGoesWhileItAsks`.

## Review

A second engineer showed the gap above with a test, and then only read its fix. On real nodes, before that fix, a clone of a node ran beside it, ran while it was paused, and came and went. Every receipt held, and no result changed.

A third showed with the last test that the two reads were in the wrong order, and changed it.

A fourth only read that change, and found nothing.
