# One unused sequence number marked every later window

Status: fixed.

Found by an outside test of ingest.

## How it showed

After a 413, an HTTP sender split its batch and gave the parts new numbers, as the guide says. All six windows that were watched afterwards were whole and `cut_short`. By the code it would have lasted for 1,024 batches.

## Cause

The missing batch counted against every window, at the sender's whole usual size. By reading, the sender also ceased to be punctual, and so would have lost its next backlog.

## Fix

A missing batch can hold events only up to the window in which a later one came. Once that has closed, it counts neither for the mark nor against punctuality. Windows still wait for such a session until the grace.

This is part of [the one rule](../../../superseded/cut-short-by-one-rule.md), where the costs and the failed attempts are.

## Test

`CutShortScenariosTest.aNumberThatIsNeverUsedMarksOnlyTheWindowOfTheNextBatch`.
