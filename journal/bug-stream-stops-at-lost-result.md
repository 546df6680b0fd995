# A stream never gets past a result that was given up

Status: open.

## How it showed

A reviewer found it by reading, and a test of the API then showed it. A stream breaks off at a window whose result is lost. A reader that resumes after its last result
meets the same window again, until that expires. So `magpie top` would stall. It takes two bad disks and a `give-up` to lose a result.

## Cause

[The fix that keeps such windows from being published again](bug-published-again-after-give-up.md) answers 410 for them. `EventStream` skips only what lies before the oldest kept window,
and the refusal does not say where the lost windows end.

## Fix

None has been tried. A stream that has sent nothing yet could begin after the lost windows, as it does after expired ones. The earlier behaviour, a window that changed, was worse, so that fix stays.
Meanwhile a reader gets past the loss by starting without `Last-Event-ID`.

## Cost

None.

## Test

`ResultsTest.aStreamThatIsResumedAtALostResultGoesOnAfterIt`, which is expected to fail.
