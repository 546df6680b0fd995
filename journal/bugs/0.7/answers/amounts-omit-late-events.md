# A breakdown's amounts had no room for late events, and only some had room in their counts

Status: fixed in 0.7. Every count and sum of a breakdown gets its bounds from the range.

An outside check of marks, and a trial as a new user, found it. A filtered view raised the upper bounds of events, and left those of amounts exact. Without a filter, or from a scan, a window that was cut short gave 42 to 42 requests for a true 203. Doubtful spans lowered nothing.

**Cause.** Each source widened what its author had thought of.

**Fix.** `RangeFacts.withLate` widens all of them, and doubtful spans widen the percentiles too. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** Nobody has read a late event's amount, so one of them leaves every sum of the range with an open upper end. The lower end is still the exact sum of what counts there.

**Test.** `AnswerPropertiesTest`.
