# Whole windows were marked after a takeover or a restart

Status: fixed.

Found by outside tests of ingest and of recorded fault runs, and a review of 0.4.0.

## How it showed

1. Twelve jobs sent one event each, and 4 s later a node was killed. The takeover took a second, and seven whole windows were marked.
2. After a restart of all nodes, windows that had their whole backlog were marked if any group had no sender.
3. After any outage of over 3 s, windows were marked if there were senders without watermarks.
4. A request without an id that waited at a node counted as missing after that node had died, though it was saved elsewhere.

## Cause

In the first three, one group marked the window outright, whatever the size of what it might lack. In the fourth, only the dead node could have taken its report back.

## Fix

A group now only says how many events are owed, and the root holds the sum against 1%. A group that knows no sender owes a hundredth of an event for an outage, which marks only a window that is all but empty.
The reports of a node that fails the roll call are dropped unless they name their batches. Its senders are in doubt anyway.

This is part of [the one rule](../../../superseded/cut-short-by-one-rule.md), where the costs and the failed attempts are.

## Test

`CutShortScenariosTest.jobsThatEndedJustBeforeATakeoverOfTheirQuietLogsMarkNothing`, `ShortWindowScenariosTest.aRestartOfAllMarksNothingForTheGroupsThatHaveNoSender`,
`CutShortScenariosTest.theWindowsThatTwoMinutesDownLeftEmptyAreMarked` and `CutShortScenariosTest.aRequestThatWaitedAtANodeWhichHasDiedMarksNothingOnceItIsSavedElsewhere`, in that order.
