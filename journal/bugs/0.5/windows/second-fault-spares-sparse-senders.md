# While one node is down, the loss of another leaves windows half empty and unmarked

Status: fixed. Found by a check of the fixes to [`cut_short`](../../../superseded/cut-short-by-one-rule.md).

Forty senders each posted one event every 2 s. An unused node was killed, and 75 s later the ingest node of half of them. All six later windows lacked 25 to 50%, without a mark, in 2 of 2 runs.

It came with [the fix for sparse senders](quiet-senders-mark-windows.md). `Roster.owedBy` spares one that was heard at any time since the doubt began, and allows it twelve events in each window anew.

## Fix

The roll call tells a new fault from a node that stays away. Chance excuses only a silence that began after the latest new fault, and the twelve events count against that whole silence. It is part of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## Cost

Each fault marks the windows of sparse senders until each has had an event again.

## Test

`RosterTest.aSparseSenderThatASecondFaultSilencesOwes` and `UnevenSendersScenariosTest.aNodeThatNobodyUsesIsLostAndThenAnotherFails` failed before.
