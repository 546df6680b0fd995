# An objective's lower bounds dropped by events that it had not counted

Status: fixed in 0.7. It was found by reading, while [the audit's judge was made strict again](../../../reviews/review-of-replaced-tests-0-7.md).

A range may have windows that an objective lacks, since they lie before it or are not folded yet. The late events that count in those were still taken out of its lower bounds. No figure was false, and such a range is `unproven` anyway, but the bounds were wider than its doubt.

**Fix.** If there are such windows and any foreign events, `Surroundings.narrowedToView` counts the foreign events of the included windows alone.

**Cost.** A few more reads of summaries, only for those answers.

**Test.** `AnswerPropertiesTest.lateEventsOfWindowsThatAnObjectiveLacksLowerNoBound`.
