# A series from a view gave 200 failures for 100 requests, as an exact number

Status: fixed in 0.7. A point takes both its bounds from the range's facts.

An outside test of [the new bounds](../../../decisions/history/doubt-once.md) found it. Each request had two nested spans, of which one was doubtful. The breakdown said 100 to 200, and the series 200.

**Cause.** The point took only its upper bound from `RangeFacts.withLate`. The property test held a series against events, and not against requests.

**Fix.** It takes both, and its regions state how many of their events may be doubtful. It cost nothing.

**Test.** `SeriesTest.doubtfulSpansLowerAPointsCounts`, and `AnswerPropertiesTest`.
