# A breakdown that began before its view ignored the view

Status: fixed in 0.7. A scan answers only if it has every window that the view has.

An outside test of the operator's tools found it. The view held 1,000 events, and a longer range had 100.

**Cause.** The choice took the oldest result for the oldest event, and never looked at what the scan had found.

**Fix.** The retention says whether a scan is worth trying, and its own gaps decide whether it answers. Windows before a view are `before_first`, and a restore's gap is `lost`, where both were `not_stored`. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** None.

**Test.** `ViewedTest`.
