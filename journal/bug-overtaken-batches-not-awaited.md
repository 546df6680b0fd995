# A window does not wait for a batch at a paused node, if later ones have overtaken it

Status: open.

Found by an outside test of the core, on real nodes.

## How it showed

Six senders with watermarks posted to the nodes in turn, without waiting for answers. One node was paused for 4.5 s around a window's end. In 6 of 6 pauses, 11% of the window was redated. It was marked.

## Cause

A sender counts as held up only while its watermark is behind. Here that had passed the end through another node.

## Fix

None yet. A punctual session that lacks a batch could count as held up while the roll call finds a node silent. [An earlier try of that kind](closing-rule.md#what-was-tried) kept results 8 s late for as long as a split lasted,
since such senders keep losing batches at that node.

A second try awaited a missing batch only until one window had closed without one of that sender's. The failing test then passed, but four scenarios of `FailoverScenariosTest` missed their limits.
Results took 8.1 s in a split, 3.7 s beside a flapping link and 4.5 s beside dead nodes. The batch's sender may retry at once or only after a long timeout, and a group cannot tell which. So it was taken back.

## Cost

None.

## Test

`HeldUpSendersScenariosTest.aWindowWaitsForABatchAtAPausedNodeThatLaterOnesHaveOvertaken` is expected to fail.
