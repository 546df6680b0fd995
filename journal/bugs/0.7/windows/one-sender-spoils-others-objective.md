# One false backlog or sampled span made another team's objective unproven

Status: fixed in 0.7 for answers that leave that source out. [The rest is open](../../open/false-backlog-marks-windows.md).

Outside checks of 0.5.0 and 0.6.0 found that one batch with a false `backlog` marks a minute of windows, and that one caller's `tracestate` counts as sampling. Either left an objective `unproven` for its whole period, even if its `where` named only other sources.

## Cause

A summary knew that a window was cut short, and how many spans were sampled, but not by whom.

## Fix

[Summaries now name those sources](../../../decisions/windows/doubt-by-source.md). An objective, a breakdown, a series or a query with a condition on `source` has only the marks and sampled spans that its sources may have caused.

## Cost

A byte in each entry of a group's log, and up to 32 names in a seal and twice as many in a summary. It needs format 12, so windows from before the upgrade's end keep their doubt for everyone.

## Tests

`CutShortScenariosTest.aFalseBacklogMarksNoAnswerThatLeavesItsSourceOut`, `OpenTelemetryIT.anInnerSpanIsDoubtfulAndASampledOneLeavesNoMerchantCertain`, and `BlameTest`.
