# A rollup leaves out late events whose window has no result yet

Status: open for rollups, series, histories, reports, queries and breakdowns. [Verdicts are fixed](../0.7/answers/verdict-omits-saved-late-events.md).

An outside test found it. For 7.7 s after the receipt for 500 late events, their range had `late_events` 0 as exact, and passed `complete_only`. The next result put that right. The reference says that `late_events` is of published windows, but that of 0.6.0 spoke of saved events.

A fix is possible, and was not built: these answers could ask the groups' owners, as verdicts do. [The decision](../../decisions/history/asking-owners-for-late-events.md) says what they would lose by it.

`HiddenLateScenariosTest.aRollupCountsALateEventAsSoonAsItIsSaved` is expected to fail.
