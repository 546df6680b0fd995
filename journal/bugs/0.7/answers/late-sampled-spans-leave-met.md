# An objective was `met` although its range had sampled spans, if they came late

Status: fixed in 0.7. Sampled spans that may belong to a range leave it unproven, wherever they count.

An outside test of [the new bounds](../../../decisions/history/doubt-once.md) found it. Five failed spans, each for 4,096 requests, came four windows late. The objective was `met` with 0 to 5 bad.

**Cause.** A range added up the sampled spans of its own summaries. A late one widened the bounds by one request. The property test sampled only windows, and never a late event.

**Fix.** A summary with both sampled spans and redated events of the range may hold sampled spans of it. The walk narrows such a summary down to single windows or hours, and the smaller number goes into the answer's `sampled_events`. What is read from a partial window notes them too.

**Cost.** Nothing records which redated events were sampled, so a late batch beside another source's sampled spans leaves its range unproven, unless the objective names its sources.

**Test.** `AnswerPropertiesTest.aSampledSpanThatCameLateLeavesItsOwnRangeUnproven`.
