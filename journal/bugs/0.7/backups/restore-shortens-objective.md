# A restore shortened an objective's period, if one followed the guide

Status: fixed in 0.7. An objective that counts the same events gets the earlier first window.

## How it showed

By reading. The guide says to set the objectives before the restore, and the restore then left them as they were, with the new cluster's first window. A tester of the fix found that a differing list of merchants was dropped without a word.

## Cause

`Definitions.restore` passed over every name that was there. It also ran after the pieces, when a changed backup could no longer be restored again.

## Fix

It lowers the first window, checks the answer, and names all that it leaves out. It runs before the pieces. A definition that the cluster refuses gives exit status 1, after the rest is restored.

## Cost

After a restore that is abandoned, such an objective is `unproven` for the past that it lacks. A node of 0.6.0 cannot lower a first window, so there the objective must be removed first.

## Test

In `ChainTest`: `anObjectiveKeepsItsFirstWindowThoughItWasSetBeforeTheRestore`, `anObjectivesMerchantsThatAreLeftOutAreNamed` and `aDefinitionThatDoesNotFitIsNamedAndALaterRunBringsIt`.
