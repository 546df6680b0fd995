# An objective that was set back to its old definition forgot its period

Status: fixed in 0.7. The catalog remembers the first window of each former definition under its name.

An outside test of the operator's tools found it. After `--under 300ms`, `30ms` and `300ms` again, a missed objective was `met` with no gap.

**Cause.** The first window was kept only if the definition that was replaced counted the same events.

**Fix.** The record of definitions keeps the name, view and first window of the last 700 that were changed or removed. Taking the first window from the stored counts would have needed no record, but a new name would then inherit another objective's past. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** A backup carries that list with each objective that is defined, so not for a name that is removed at that time. A node of 0.6 drops it if it writes the record during an upgrade.

**Test.** `AnswerPropertiesTest`, with changing definitions.
