# A backlog from an earlier period turned an objective's verdict, both ways

Status: fixed in 0.7. Events that count in a range and belong outside it lower its lower bounds.

Two outside trials, as a new user and of the public documents, found it. A merchant with 20 bad requests of 1,000 was `met` with exactly 20 of 4,000, and one with none was `missed`. A breakdown gave 23,683 requests for a true 4,519, with no sign.

**Cause.** Bounds allowed for late events that leave a range, and for none that come into it.

**Fix.** The facts of a range count its foreign events, and the early ones that count before it. Objectives go by each request's own time. Histories and breakdowns keep their counts and state `foreign_events`, and a report's step is `redated`. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** An objective also reads the summaries before its range, a few dozen at most, which are cached.

**Test.** `AnswerPropertiesTest`.
