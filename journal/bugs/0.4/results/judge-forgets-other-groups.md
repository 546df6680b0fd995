# The simulation's judge let only a new owner wait after a takeover

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Of 100,000 new seeds at commit 15be9cd1, seed 71053013 failed because a result came 0.7 s after the judge's limit, and 1.7 s after its window's end.

## Cause

The test was wrong. A log had moved 3.8 s before the limit, and a sender was still behind. [Every group waits for such a sender](../../../../docs/design/architecture.md#when-a-window-closes) for up to 4.5 s after any log changes hands,
but the judge excused only the group that had moved.

## Fix

The judge also excuses another group, on the same conditions, and with one more: the window's grace must have ended at most 3 s ago. The seed passed on that commit when only the other groups were let in. Later changes give it another story.

## Cost

None.

## Test

`SimulationTest`, whose seeds all use that judge.

## Review

A second engineer held the change against `SealPolicy`, by reading. The old judge forbade a wait that the documents prescribe, and the new one excuses no more than its two limits, so the change is fair.
Like the old one, it does not ask whether the sender had been punctual. An earlier change, by which only live sessions excuse a wait, made the judge stricter.
