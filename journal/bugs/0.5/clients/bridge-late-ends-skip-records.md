# With `--since now` and a silent node, the bridge skipped its first ten seconds

Status: fixed. Found by an outside test of the clients and connectors.

## How it showed

The node in `--url` was paused while a group's first bridge started. None of 100 records counted that were written 7 s after the start, in 2 of 2 runs.

## Cause

The bridge took the partitions' ends for "now", however late it had learnt them. It first waited ten seconds for each silent node, and then for the group's counts. A slow broker had the same effect.

## Fix

1. It asks for the ends before it waits for anything else.
2. An end only bounds the history. The bridge looks for the first record that is dated from its start on, and begins there if that lies below the end. It passes over the older ones behind it, as it does for a given time.

A record below the end that is dated well after Kafka's answer was [dated ahead](../../0.4/clients/bridge-first-minutes.md), and is history too. "Well after" is as long again as the answer took, so a producer's clock may be that far ahead. The mark notes this time, so that every bridge plans the same records.

| Other option | Why not |
|---|---|
| Only ask sooner | A slow broker leaves the gap. |
| Ignore ends that come late | History that is dated ahead would count after each slow start. |
| Always read on from the first record that is late enough | One record that is dated ahead would make a first start read the whole topic. So this is done behind such a record only if the ends took over two seconds. |

None of these was built.

## Cost

One more request for each partition at a group's first start. After a slow start, the history behind a record that is dated ahead is read and dropped. Neither was measured.

## What remains

Kafka cannot say where a partition ended at an earlier time, except by timestamps. So a record that comes before Kafka's first answer, and is dated outside that span, is taken for history. A topic with `LogAppendTime` has none such, if the clocks agree.
[A later fix](../../terms/bridge-since-now-gap.md) narrowed this, and ended the rule of two seconds.

## Test

`KafkaBridgeTest.kafkaIsAskedBeforeAnyNodeIsWaitedFor`, `BeginningTest.whatCameWhileKafkaWasAskedForTheEndsIsRead` and `aRecordThatIsDatedAheadHidesNothingThatCameBeforeLateEnds`. All failed with the old order and rule put back. The first case, run again, counted all records.
