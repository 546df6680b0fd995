# A slow read was called a loss

Status: fixed.

Found by an outside test of the operator's tools.

## How it showed

After a crash of all, 50 ms were added to each read of three intact disks. One group changed its owner five times, and was served only when the delay ended, after two minutes.
Two owners logged "every copy of entry 296 is lost or unreadable". Those are the words for which `give-up` accepts a running node. It was seen once, and nothing was lost.

## Cause

A read that timed out gave an empty list, like one that was answered with "I have none". So a holder that answered probes but no reads counted as lacking the entry.
Reading showed a second result of that: a tombstone on one holder then stood for an entry that the slow holder had.

A storage node limited a row of entries by bytes alone. At 50 ms each, 300 small entries take longer than the reader waits, at every try.

## Fix

`Bookies.tryRead` tells silence from an empty answer. A reader says "lost", or believes a tombstone, only once every holder that is up has answered. Otherwise it says whom it waits for.
A storage node ends a row after half a second, so a slow disk makes progress.

## Cost

While a holder is up and answers no reads, a range with an entry that was given up fails for now, where it was reported as lost at once.

## Test

Both cases of `SlowReadTest` fail without the fix. The limit on a row's time has no test, and the run with slow disks was not repeated.
