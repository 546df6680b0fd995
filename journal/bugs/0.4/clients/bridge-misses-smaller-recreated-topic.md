# The bridge did not notice a new topic that was no longer than the old one

Status: fixed.

Found by a tester of [the fix for topics that are made anew](bridge-skips-recreated-topic.md).

## How it showed

A topic on a real broker was made anew while its bridge was paused at offset 100. [The guide](../../../../docs/guide/kafka.md) says that the bridge then joins afresh.
With 30 new records it exited instead, saying that Kafka no longer had offset 100. With exactly 100 it saved none until another record came. Each happened in both runs, and no record was lost.

## Cause

The bridge looked the topic's id up only when it had a mark to commit. In the first case the fetch failed before that, and in the second there was nothing to fetch.

## Fix

It also looks the id up when a fetch finds its offset missing, and every ten seconds. If the id has changed, it joins afresh. If not, a missing offset stops it as before.

## Cost

Each bridge that has a partition asks Kafka one more question in ten seconds. A new topic that ends exactly where the old one did can wait that long.

## Test

`BeginningTest.anOffsetThatTheNewTopicLacksMakesTheBridgeJoinAfresh` and `KafkaBridgeIT.aNewTopicThatEndsExactlyWhereTheOldOneDidIsReadFromItsStart` failed before the fix.
The tester's cases now save 30 of 30 and 100 of 100 records.

## Review

A tester who did not write the fix made a topic anew five times on a real broker, under two running bridges. It had fewer, as many or more partitions and records than before, and all 960 new records were saved once.
Two bridges also saved 15,350 records exactly once and never exited, through a pause, a kill and a restart of the broker, a kill and a pause of a bridge, and an added partition. Several brokers were not tried, and the cost was not measured.

The fix does not cover a topic that stays away for some seconds: [the bridge then exited](bridge-exits-between-topics.md), as it did before, which has since been fixed.
