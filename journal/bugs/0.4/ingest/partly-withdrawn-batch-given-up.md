# A batch that was saved in part lost its other events

Status: fixed.

Found by a tester of the clients.

## How it showed

With a spread of 4, a source's shards lie in several groups. A region was retired and allowed again and again, while nodes were paused for a second.
The Java client counted whole batches as `unknown`, and 74 and 108 events of other regions were never saved, of about 145,000 in each of two runs (P78).

## Cause

One node withdrew the batch for its region while an earlier try was landing. So some groups saved their pieces, and the others withdrew theirs. The retry got a bare 409.
The cluster knew which events were saved, but only a sender over HTTP could ask. By reading, a batch that one of its owners found too large could end in the same way.

## Fix

The binary refusal of such a batch carries a `PartialReceipt`: the withdrawn events, and a receipt for the rest. Each group's answer is durable and final, so the client counts the saved events and sends the others again under new numbers.

## Cost

The refusal has new fields at its end, which only a stamped session gets. Listeners can see a new outcome, `PartlySaved`. The torture and the benchmark treat it as they treat `Unknown`, which these batches were before.

## Test

`RegionScenariosTest.theRetryOfAStampedBatchThatIsSavedInPartIsToldWhichEventsAreWithdrawn` and `SenderTest.ofABatchThatIsSavedInPartOnlyTheWithdrawnEventsAreSentAgain`. The way through a batch that is too large has no test of its own.

## Review

A tester who did not write the fix ran it on real nodes. With a region that came and went, and nodes that were paused and killed, nine batches were saved in part. No good event was given up, and the client's counts of saved and redated events equalled the replay's.
With 128 groups and one node on a heap of 150 MB, one batch was saved in part because it was too large, and 38 were halved. All 350,014 events were saved once, in the windows that their receipts named. Nothing was found.
