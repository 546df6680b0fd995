# A large trace export got 429 at every try

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

An idle cluster answered an export of 90,000 spans, which is within the limits, with 429 ten times in a row. Only a part of its spans was ever saved.

## Cause

All of an export's batches were handed over at once, and together they exceeded one source's share of the node's queue. A retry sent them in the same order, and those that were already saved
took the same room, so the same ones were refused again.

## Fix

An export is saved in rounds of at most 512 KB, or of one batch (`Rounds`). The batches that wait for a later round are charged to the node's memory for unanswered batches, since a small compressed body can hold many.
If there is no room for them, the export gets 429 before any of it is saved.

That first fix weighed a batch by its own bytes. But the node also charges for each piece into which it cuts a batch, and since [each entry is a batch](spans-in-other-company.md), an export can have thousands of small ones.
A round of those took many times its 512 KB where a source's shards lie in 16 groups, and did not fit beside the waiting batches on the smallest heap. With the node's own accounting, such an export again got 429 whenever no batch
was answered before its whole round had been handed over. On real nodes with 512 MB, the one export of 800 entries that was tried got through even so.
Rounds now weigh a batch with its pieces. An export whose waiting batches would leave no room for a round, even on an idle node, gets 413 before any of it is saved.

## Cost

A large export takes one write to the log for each round, which is about twenty for the largest, and over a hundred if it has thousands of entries that each go to many groups. If a batch of one round fails, the later rounds wait for the exporter's retry, even if their groups are up.

## Test

`TracesTest.aLargeExportIsSavedWholeThoughItDoesNotFitTheQueuesAtOnce`, and `RoundsTest` with the node's own accounting.

## Review

Someone who did not write the fix found the fault with small batches that is described above, and mended it. On three real nodes, the node that was taking an export of 24,000 spans was killed before it answered, and after a retry through another each span was in the replay once.
