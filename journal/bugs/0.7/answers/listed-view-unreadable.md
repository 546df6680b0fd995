# A view with over 100 listed merchants could not be read

Status: fixed in 0.7. A breakdown or a series may name its view.

An outside test of views and ranges found it. The view was accepted and stored, but a question had to repeat its merchants, and may have only 100.

**Cause.** A view was found only by its conditions.

**Fix.** `view=NAME` and `--view` take the conditions from the view. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** One more parameter.

**Test.** `AnswerPropertiesTest` reads a view of 149 merchants.
