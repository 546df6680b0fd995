# Healthy groups that waited for senders made a partial result late

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation the voters had no quorum, one owner could not write its logs, and the senders' watermarks lagged. A partial result came 13.6 s after its window, where 11 s are promised (P62).
With a paused owner and `partial_after` at 2 s, it came after 8 s instead of 5 s. The fault was never released.

Results of up to 12.4 s had also been seen on real nodes. In those two records every partial result came after 8.0 or 8.1 s. The later ones were complete, and followed the end of the fault.

## Cause

[The roll call](stranded-senders-redated.md) let the stall of any group hold a window for five times its length, and a silent node for 8 s whatever the deadline was. The publisher waits for a group that waits for its senders.

## Fix

A fault outside the group holds its window for at most 8 s beyond the end, and 2 s beyond `partial_after`.

## Cost

Senders that another group's stall holds up for longer are redated. That is part of [an open bug](../../open/long-split-redates.md).

## Test

In `HeldUpSendersScenariosTest`, `sendersThatWaitForAGroupWhichCannotWriteDelayNoPartialResult` and `sendersThatASilentNodeMayHoldDelayNoPartialResultThatIsDueSooner`.

## Review

Someone else only read the fix, and found no fault at the default grace. The shorter wait of 3 s beyond the grace is not under the new limit, which may matter where a long grace meets a short `partial_after`. `SealPolicyTest` passes one more argument, which leaves the new wait off, and asserts the same.
