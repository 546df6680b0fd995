# A false backlog marks a minute of windows

Status: open for answers that include the sender's source. [Others are cleared of it](../0.7/windows/one-sender-spoils-others-objective.md).

An [outside check](../../reviews/outside-check-of-snapshots-and-views.md) stated a backlog of two billion in one batch, and then fell silent. The next 61 windows of a second were cut short. No count changes.

## Why it stays

A sender that has such a backlog and is then cut off sends the same bytes, and its windows do lack those events. [The decision](../../decisions/windows/doubt-by-source.md) has the caps that were weighed. Each lets that case pass as complete.

## Test

`CutShortScenariosTest.aFalseBacklogMarksNoResult` is expected to fail.
