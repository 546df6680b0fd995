# A breakdown lists windows as missing that another source has

Status: open. One view or one scan answers a whole range.

It was found by reading, while [the choice of the source](../0.7/answers/breakdown-ignores-view.md) was mended.
A view that was removed and added again has old windows, a gap, and new windows. A second view, or the saved events, may have that gap but not the old windows. A question about the gap alone then has its events, and one about the whole range lists it under `missing`. So the longer range can have fewer events. No figure is false.

Joining two finished answers was considered and not built: their percentiles do not merge, so each row would get the span of both. A good fix joins the rows' histograms before the answer is made, for which a scan must hand over its table.

`AnswerPropertiesTest.aRangeHasAllThatItsPartsHaveThoughAViewWasAwayForAWhile` shows it.
