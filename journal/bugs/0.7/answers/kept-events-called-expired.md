# Queries called kept events expired once their results had expired

Status: fixed in 0.7. The groups' logs alone decide what has expired.

An outside test of the operator's tools found it. With `retention` above `results_retention`, a replay gave 900 events and a query none.

**Cause.** The query cut its range at the oldest result before it asked any group.

**Fix.** It asks the groups. Windows without a result are cut short, since their marks are gone. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** A range that has wholly expired takes one message to each group.

**Test.** `QueryScenariosTest.eventsThatOutliveTheirResultsCanBeQueried`.
