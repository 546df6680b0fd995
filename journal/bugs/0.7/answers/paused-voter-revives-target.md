# While the voters' leader was paused, a node judged an objective by its former target

Status: fixed in 0.7. Definitions that the voters do not confirm get 503.

An outside test of the operator's tools found it. One node said `missed` at 99%, and another `met` at 90%. A backup could have saved the old list in the same way.

**Cause.** After 500 ms without an answer, the catalog gave whatever it had last read.

**Fix.** `/v1/slos`, `/v1/views` and a breakdown that names its view wait for the voters. Other breakdowns keep the fallback, since a view's counts are true under any name. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** No verdict can be read while the voters have no quorum.

**Test.** `StaleNodeTest.definitionsThatTheVotersDoNotConfirmAreNotGiven`.
