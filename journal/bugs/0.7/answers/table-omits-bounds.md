# `magpie breakdown` printed a p99 of 1 ms for a true 5 s

Status: fixed in 0.7. The commands print both ends of every figure that is not exact.

An outside test of views and ranges found it. The counts had both bounds, so the single share and percentiles beside them read as exact.

**Cause.** The table printed the share of two lower bounds, and each percentile's middle value.

**Fix.** `Figures` takes only bounds, and gives one number only where they agree, or lie within one cell. `slo show` prints the burn rate and the budget through it too. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** Wider tables.

**Test.** `FiguresTest`, and `AnswerPropertiesTest`, which reads the tables.
