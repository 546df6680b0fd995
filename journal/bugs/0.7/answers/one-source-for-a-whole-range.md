# A breakdown listed windows as missing that another source had

Status: fixed in 0.7.

A developer found it by reading, while [the choice of the source](breakdown-ignores-view.md) was mended.
A view that was removed and added again has old windows, a gap, and new windows. A second view, or the saved events, may have that gap but not the old windows. A question about the gap alone then had its events, and one about the whole range listed it under `missing`. So the longer range could have fewer events. No figure was false.

## Cause

One view or one scan answered a whole range.

## Fix

`SourcePlan` cuts the range wherever a source's windows begin or end, and gives each stretch to the source that has most of it. Where only whole hours can still be read, it cuts at the hours around that place. A stretch that no view has is scanned, if its events are kept and the token may read them.

The sources' rows are joined in `Grouped`, before their histograms become percentiles. So an answer from exact sources is exact. Joining finished answers was not built, since each percentile would have got the span of both.

A scan leaves out a window whose result lacks shards, since it would count events that the range's doubt knows nothing of. Such a window stays under `missing`, as does whatever would need more than 64 stretches.

## Cost

Nothing where the best view lacks nothing that another source has. Otherwise one read or scan for each stretch, one after another. `view` in the answer names the view with the most windows.

## Tests

`AnswerPropertiesTest.aRangeHasAllThatItsPartsHaveThoughAViewWasAwayForAWhile`, which was expected to fail, and `soHasARangeThatIsOld` beside it. `ViewChoiceTest.theSavedEventsGiveWhatAViewLacksInAnAnswerAndInASeries`, and `ViewPropertiesTest.boundsHoldInAnAnswerFromDifferentViews` for the bounds.
