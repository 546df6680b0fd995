# A replay skipped entries after a failure to unpack one

Status: fixed.

## How it showed

Found by a tester of the core, by reading, and then shown by a test. A replay could end normally although it lacked events (P45, P46). It was not seen on real nodes.

## Cause

`GroupLog.Scan.take` stepped over each entry before it parsed it. If parsing failed, as it can when direct memory runs out, the entries of that step were thrown away, and the retry went on behind them.

## Fix

A step now advances only once all its entries are parsed. The other readers of a log were read for the same fault. Takeovers and rebuilt summaries begin afresh after a failure, and the readers of results advance only after a success.

## Cost

None.

## Test

`FollowerTest.aScanThatFailsToUnpackAnEntrySkipsNothingAtTheNextTry`. Without the fix, its second try gives no entry.

## Review

A tester who did not write the fix only read it, and found no way to skip an entry. No failure to unpack was caused on real nodes. Replays agreed with all receipts in two runs with 133 steps of faults and healing, and 141,222 events.
