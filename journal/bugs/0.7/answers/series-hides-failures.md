# A series from a wide view gave 48 failures for 4,000, as an exact number

Status: fixed in 0.7. Failures come from the table's own count, or have an upper bound.

An outside test of views and ranges found it. The view had over 1,024 rows. The point's total was exact, and its failures and regions were those of the rows that were kept.

**Cause.** A point took the lower ends of bounds, and added an upper end only for its total.

**Fix.** A view's answer has the failures of all rows, listed or not. A point has `failed_events_upper` where they are not exact, and a series has regions only if all are exact. A first try made the single row exact instead; its percentiles then looked exact too, which `ViewPropertiesTest` caught. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** Such a series has no regions.

**Test.** `AnswerPropertiesTest`, with floods.
