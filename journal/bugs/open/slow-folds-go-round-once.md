# When folds become slow on every node, the logs go round once

Status: open.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation each fold of a result was made to take 6 or 7.5 s, on whichever node published. Logs changed hands 32 to 47 times before they came to rest, the results log more than twice, and a result was up to 28 s late (P61).
Folds of 5 s moved nothing. We have not seen a fold that slow on real nodes.

## Cause

A task of over four seconds is a hang unless this very node has lately ended one as slow. Each new publisher learns that only by its own try, and meanwhile loses all its logs. It is the same without the deadline of a result.

## Fix

None yet. Only [the repetition](../0.4/results/slow-folds-go-round-again.md) is fixed. We weighed three ways, and built none.

- **Bear a task for longer while it uses a processor.** The first slow fold looks just like a task that spins for ever on one node. That node must lose its logs early enough for its heirs to keep P60, and they need up to 2 s after the takeover.
  So this could cover folds of up to about 8 s at best, with no margin, and a slower one must cost a takeover. Its result then takes the wait and a whole second fold.
- **Let nodes tell each other how long their folds take.** One node's slow task would then raise every node's limit, and a real hang elsewhere would be found too late for P60. It would have to count only once two nodes have been slow.
- **Give the second publisher more time,** as [a second try to open a log](../../../docs/design/failover.md#the-failure-detector) gets, and pass that on with each offer. This seems the best. It would end the fight after one takeover, but the first result would still be late, which the test does not allow.

## Cost

None.

## Test

`SlowComputeScenariosTest.foldsThatBecomeSlowOnEveryNodeStartNoFight`, which is expected to fail.
