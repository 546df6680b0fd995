# `complete_only` passed a merchant's history that lacked five sixths of its events

Status: fixed in 0.7. Late events without a name count against every merchant.

An outside check of recorded fault runs found it. A late batch named over 512 merchants. It had 0.7% of the window, but 50 of one merchant's 60 events.

**Cause.** Only named late events were held against a merchant, and the others against all traffic.

**Fix.** Unnamed late events that count after a step are held against each of its merchants. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** A small merchant's step is cut short more often, if a backlog of many merchants crosses its end.

**Test.** `LateRangesTest.lateEventsWithoutANameCountAgainstASmallMerchant`.
