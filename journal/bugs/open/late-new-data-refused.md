# New spans and batches are refused if they look like forgotten retries

Status: open. Found by a review of the known bugs.

A new span is rejected as `too_old` if it comes over six minutes after a later one of its source, or [from a slow host without a source](../0.4/time/slow-clock-without-a-source.md).
A plain HTTP sender with a slow clock gets 409 for a new batch, once so many sessions have expired that sources share one bound. In each case the sender is told.

## Cause

A group that forgets keeps only a bound on time. Below it, new data and a late retry differ only in whether their ids were seen, and that takes memory for ever.

## Options

Such events could now count as [doubtful](../../superseded/pairing-by-proof.md), which would keep the data and the bounds. But a late retry would then raise `count` and `events`, where today it is promised to count once.
One of the two promises must give way. The refusal stays: no confirmed event is lost by it, the sender is told, and every count stays true. Nothing was built.

## Test

`TracesTest.aNewSpanCountsThoughItComesNineMinutesLate` is expected to fail. The 409 has no test of its own.
