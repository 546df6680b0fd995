# A day in a merchant's report allowed thousands of bad requests that its summary ruled out

Status: fixed in 0.7. Only events that cross a step's own edges widen it.

An outside trial as a new user found it. A merchant with 62 good requests got a row of 62 to 7,946.

**Cause.** A step added up what counts after each of its stored parts, also if that was in the next part of the same step.

**Fix.** The whole range and each step are gathered by the same class, from their own edges. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** None.

**Test.** `LateRangesTest.lateEventsThatCountInTheirOwnStepWidenNothing`.
