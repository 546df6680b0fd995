# While one node ran 0.4.0, a healthy cluster marked every window

Status: fixed.

Found by an outside test of upgrades.

## How it showed

Two of three nodes were upgraded. A tenth of the events came from short jobs without watermarks. All 27 results were `cut_short`, and so listed no change.

## Cause

An old node does not tell the roll call for how long it has been open. The absent field was read as "has just started".

## Fix

An old node that answers counts as open. Until the upgrade is finalized, each move of a log raises doubt instead, since a node that was away has lost its logs.

## Cost

Until then a planned move raises doubt too. An old node that owns no log, and restarts within one window, is not noticed.

## Test

`RollCallTest.aNodeOfTheLastReleaseThatAnswersRaisesNoDoubt` fails without the fix.
The tester's script then no longer showed the bug on real nodes, in one run.
