# A client with a spool dropped events beside a node that could not answer

Status: fixed in 0.7. Unanswered batches get a quarter of the buffer.

A trial of the spool had dropped 226,501 events, for which a stalled disk was blamed. An outside test killed two of three nodes, and the Java client dropped up to 916,508 with a spool that was nearly empty.

## Cause

The third node took every batch, and a numbered batch cannot leave memory. Also, events that had their file kept their memory until the next tick, so a test had been eased to smaller bursts.

## Fix

No batch is numbered while the unanswered ones take over a quarter of the buffer, in all three clients. A full buffer first frees what has a file.

## Cost

With a spool, at most 8 MiB or 50,000 events are on their way by default.

## Tests

`SpoolRulesIT.aNodeThatTakesBatchesAndGivesNoReceiptFillsNoBuffer`. `anOutageThatOverflowsTheBufferLosesNothingAndAffirmsNothingFalse` has its bursts of 400 again.
