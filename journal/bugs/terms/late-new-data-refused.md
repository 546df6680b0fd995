# New spans and batches are refused if they look like forgotten retries

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md#terms) since 0.6.

In 0.5.0 it was: open. Found by a review of the known bugs.

A new span is rejected as `too_old` if it comes over six minutes after a later one of its source, or [from a slow host without a source](../0.4/time/slow-clock-without-a-source.md).
A plain HTTP sender with a slow clock gets 409 for a new batch, once so many sessions have expired that sources share one bound. In each case the sender is told.

## Cause

A group that forgets keeps only a bound on time. Below it, new data and a late retry differ only in whether their ids were seen, and that takes memory for ever.

## Options

Such events could now count as [doubtful](../../superseded/pairing-by-proof.md), which would keep the data and the bounds. But a late retry would then raise `count` and `events`, where today it is promised to count once.
One of the two promises must give way. The refusal stays: no confirmed event is lost by it, the sender is told, and every count stays true. Nothing was built.

## In 0.6

For spans, the argument was too wide: the log has their ids for much longer than six minutes. [That part is fixed](../0.6/spans/late-span-rejected.md).

For batches it holds. A retry may come at any age, and names are chosen freely, so there are more pasts than a group has states. Two of them must look alike, although only one saved the batch. These tries did not break that:

| Idea | Why it fails |
|---|---|
| Look in the log, as for spans. | A session is kept for the retention, up to a day, before it expires. What is forgotten has also left the log, unless the retention is longer, and that only moves the limit. |
| Keep more names, or a filter of them. | It moves the limit. A filter fills up, and then says "perhaps" of every name. |
| Bound each source by its own clock. | That is done, for the 4,096 most recent sources of a group. A source that was never seen is not known to be new. |
| Go by the time of arrival. | A retry arrives now too. Only the sender knows when it first made the batch, and a stamp says just that. |
| Take sequence 0 for new. | A session's first batch is retried like any other. |

The sender is told, no confirmed event is lost, and the client libraries and the bridge are not exposed.

## Tests

`SessionsTest.aNewBatchThatCannotBeToldFromAForgottenRetryIsRefused` builds the two pasts, shows that their checkpoints are the same bytes, and gets 409 in both. `forgottenSourcesCostNoRecentBatchNorOneThatHasTheClustersTime` tests the remedies.
