# A small backlog was charged as 73 MB, and closed its oldest window

Status: fixed.

Found by an outside test of the core.

## How it showed

All nodes were down for three minutes. Then 72 senders of one group each posted their backlog in one batch, 1,900 events a second in all.
Some got 429, and 5,000 to 12,000 of the oldest window's 19,000 events were redated, in 2 of 3 runs.

## Cause

A batch is first charged for the worst: in full, to every window that it spans. Measuring lowers that once the batch is recorded. So a few batches in one step filled the allowance on paper, and the next was refused.
The group then read that same charge, and sealed its oldest window to make room.

## Fix

Before a window gives way, the group measures what it holds, and counts the refused batch by its events in each window.

The 429 remains, and the retry succeeds. Charging every batch by its events in each window would avoid it, but costs a look at each event. It was not built.

## Cost

One more measurement in a step that refuses a batch while a window is overdue. It was not timed.

## Test

`AdmissionTest.smallBacklogsThatEachSpanManyWindowsMakeNoneOfThoseGiveWay` fails without the measurement.

A scenario in the simulation was tried first, with 12 or 36 senders and heaps of 64 to 512 MB. It never had a refusal, perhaps because credit let too few batches into one step.
