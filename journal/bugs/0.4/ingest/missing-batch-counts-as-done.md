# A session with a missing batch counted as done

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A session's batch 0 never came. Its events were redated 0.23 s after a window's end, well within the grace, although a session is done only
if none of its earlier batches is missing.

## Cause

`Progress` forgave a gap once it had missed one seal, since such a batch may never come. The simulation's model forgave it too.

## Fix

A gap now stays until its batch comes, the sender says that it is settled, or it is too old to be taken. The model demands the same.

## Cost

A sender that skips a number, or gives a batch up without saying so, holds its groups' windows until the grace for its next 1,024 batches.

## Test

`WatermarkScenariosTest.aSessionWithAMissingBatchIsAwaitedInEveryWindow`, and `SessionsTest.aMissingBatchIsAwaitedUntilItComes`, which
replaces a test of the old behaviour.

## Review

A second reader compared the new test with `docs/reference/api.md`, by which a session with a missing batch is not done. The old test demanded the opposite, so it was wrong,
and the new one is as strict.
