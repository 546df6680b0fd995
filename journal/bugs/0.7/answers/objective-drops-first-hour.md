# A day after an objective was set, its first hour dropped out

Status: fixed in 0.7. An old start moves back to the hour, and never forward.

An outside test of the operator's tools found it. After 23.5 hours the objective was `missed` with 500 bad requests. After 26 it was `met` with none.

**Cause.** Only whole hours are kept beyond 25 hours, and the start was rounded up to one.

**Fix.** The whole hour is read. If the objective's counts begin within it, the answer begins there, and the hour's earlier gaps and marks are left out. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** A rolling period is up to an hour longer than was asked, as its `from` shows. Late events of that first hour's earlier windows count as doubt, even if the objective never counted them.

**Test.** `AnswerPropertiesTest` checks the period of every history.
