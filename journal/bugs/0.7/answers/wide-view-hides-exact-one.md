# An older, wide view answered in place of the exact one

Status: fixed in 0.7. Among views with the same windows, the tightest answers.

An outside test of views and ranges found it. A breakdown of two rows had none, and "0..6,880 events". A series with one condition likewise took the built-in view, and so had no regions.

**Cause.** Among equals the first defined was taken.

**Fix.** Each candidate answers, and the narrowest bounds win; for a series, then the one with regions. If even that one has dropped rows that the question does not ask for, a scan is tried. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** Each fitting view is decoded. Such a scan takes as long as it would without the view.

**Test.** `AnswerPropertiesTest`, and `ViewedTest`.
