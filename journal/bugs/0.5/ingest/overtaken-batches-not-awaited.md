# A window does not wait for a batch at a paused node, if later ones have overtaken it

Status: fixed, while one node is at fault.

Found by an outside test of the core, on real nodes.

## How it showed

Six senders with watermarks posted to the nodes in turn, without waiting for answers. One node was paused for 4.5 s around a window's end. In 6 of 6 pauses, 11% of the window was redated. It was marked.

## Cause

A sender counts as held up only while its watermark is behind. Here that had passed the end through another node.

## What failed

A punctual session that lacks a batch could count as held up while the roll call finds a node silent. [An earlier try of that kind](../../../decisions/windows/closing-rule.md#what-was-tried) kept results 8 s late for as long as a split lasted,
since such senders keep losing batches at that node.

A second try awaited a missing batch only until one window had closed without one of that sender's. The failing test then passed, but four scenarios of `FailoverScenariosTest` missed their limits.
Results took 8.1 s in a split, 3.7 s beside a flapping link and 4.5 s beside dead nodes. The batch's sender may retry at once or only after a long timeout, and a group cannot tell which. So it was taken back.

A third counted every punctual sender with a missing batch as held up. Seven cases of `FailoverScenariosTest` failed, in the same three ways.

## Fix

A punctual sender with a missing batch is *stuck*, until a window has given that batch up.

- The roll is called for it, and the window awaits the answers. `Watermark.throughOneFaultAtTheClose...`, case 14 with salt 303, had closed during a call, since a later batch had come.
- It counts as held up while the roll call finds exactly one node silent. A dead node holds no batch, and in a split senders go on losing batches for as long as it lasts.
- After an outage, its backlog may pause like that of a sender without watermarks. `Watermark.afterACrashOfAll...` with salt 312 had closed after a pause of 500 ms.

Two drafts failed. One awaited a new call for each window of a split, and results took 3.0 s. The other forgot the silent node when its session expired, and closed a second before the node woke.

With several nodes silent, a missing batch is still not awaited, and its window is marked.

## Cost

Beside a node that hangs, a result waits for such a batch as it does for a sender that is stranded there: up to `partial_after`.

The fix also brought [a false mark with short windows](../../0.6/windows/later-batch-marks-whole-windows.md), which is open. It stays, because the old bug redated events with default windows too.

## Test

`HeldUpSendersScenariosTest.aWindowWaitsForABatchAtAPausedNodeThatLaterOnesHaveOvertaken` failed before, and passes with salts 0 to 7.
On three real nodes, each of three pauses of 4.5 s had 68 of 600 events redated before the fix, and none after it.
