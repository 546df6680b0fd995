# A verdict left out late events whose window had no result yet

Status: fixed in 0.7 for objectives, from finalizing on. [Other ranges](../../open/late-events-before-their-result.md) still go by the published windows.

An outside test found it. For 7.7 s after the receipt for 500 late failures, their range was `met` with no bad request. The next result put that right.

## Cause

A range learnt of a late event only from the summary of the window in which it counts.

## Fix

A verdict [asks the groups' owners](../../../decisions/history/asking-owners-for-late-events.md) for the redated events of their unpublished windows. Those enter the range's doubt just as a later summary's do. A group that does not answer within 2.5 s is listed under `late_hidden_in`.

## Cost

One new request between nodes, in format 12, and time: on three local nodes a verdict takes [7 to 14 ms more](../../../decisions/history/reading-speed.md) than in 0.6.0, with the vote on a restore. While a group has no owner for over 2.5 s, verdicts that may include its sources are `unproven`, where they were decided until its first partial result.

## Tests

`HiddenLateScenariosTest.aLateEventIsInItsRangesBoundsAsSoonAsItIsSaved` had been expected to fail. The tests after it follow the events through the seal, a takeover and the result, and demand that the bounds stay proved. `LateEventsIT` asks real nodes for the verdict just after the receipt.

Nine outside scripts on verdicts and findings were run again, and none showed its bug. `record-objective-met-despite-late-failures` twice stopped at its start, since ready nodes named no publisher yet. A copy that waits for one got through. The audit's drill `labels` kept all promises with seed 41, under the stricter judges.
