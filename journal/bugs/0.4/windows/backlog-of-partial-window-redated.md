# The backlog of a window that was published as partial was redated

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Two of five real nodes were killed, both voters, so nobody could take their logs for over 20 s. Three results were partial. When the groups were back, a quarter of the Java clients' events of two of those windows
were redated (P36). Every one of them belonged to a group that its window's result lacked. The next complete result had 144,547 events in place of about 105,000, and 41,507 of them were redated.

## Cause

A group sealed every window that it knew to be published, so that each later event would appear in some result. But the promise is that a window waits for the backlog of punctual senders,
and it makes no exception for partial results. The rule also moved the load of an outage into a result that calls itself complete.

## Fix

The rule is gone. A window that was published without a group waits in that group like any other overdue one. The result does not change, and already lists those shards as missing.

The other way to keep the promise is to publish no partial result while a backlog may come. That would break the promise that a partial result is shown on time.

When the real run was repeated with its seed, its two dead nodes caused no partial result, so that fault did not try the fix. Only the simulation shows it.

## Cost

The backlog of such a window is in no result and no rollup, like the events that the group had saved before it went away. Only a replay gives it. That replay is possible some seconds later than before,
once the senders have caught up. Events that are redated meanwhile go to the oldest open window, which may be such a one.

## Test

`PartialResultScenariosTest.aBacklogCountsInItsOwnWindowsAlthoughThoseWerePublishedWithoutItsGroup`.

## Review

A second engineer read how such a window is replayed, rolled up, trimmed and taken over, and found no broken promise: a replay waits for the seal, no part is given out for a published window, and its events age only once it is sealed too.
The judges of the torture do not assume that a published window is sealed. `magpie bench` did, and with the fix had stopped looking at late receipts for a partial window. It now excuses only the shards that the result lacks
(`ReceiptTallyTest.onlyTheShardsThatAPartialResultLacksMayTakeMoreEvents`).

A third engineer only read that change to `magpie bench`, and found it stricter than what it replaced.
