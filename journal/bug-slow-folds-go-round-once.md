# When folds become slow on every node, the logs go round once

Status: open.

## How it showed

In the simulation each fold of a result was made to take 6 or 7.5 s, on whichever node published. Logs changed hands 32 to 47 times before they came to rest, the results log more than twice, and a result was up to 28 s late (P61).
Folds of 5 s moved nothing. We have not seen a fold that slow on real nodes.

## Cause

A task of over four seconds is a hang unless this very node has lately ended one as slow. Each new publisher learns that only by its own try, and meanwhile loses all its logs. It is the same without the deadline of a result.

## Fix

None yet. Only [the repetition](bug-slow-folds-go-round-again.md) is fixed. Nodes would have to tell each other how long their folds take.

## Cost

None.

## Test

`SlowComputeScenariosTest.foldsThatBecomeSlowOnEveryNodeStartNoFight`, which is expected to fail.
