# The bridge skipped the first records of a topic that was made anew

Status: fixed.

Found by a tester of the clients.

## How it showed

A topic on a real broker was deleted and made anew while its bridge was not fetching. After a pause of two seconds, 50 of the new topic's 150 records were saved. After an outage of Magpie that had filled the bridge's buffer, about 14,000 of 20,000 were.
Nothing was logged, and the counts looked whole (P81). A bridge that was stopped meanwhile, or that kept fetching, saved all.

## Cause

The bridge knew a partition only by its name. Kafka's client rebalances only if it sees the topic missing, and otherwise fetches the new topic at the old one's offset. The bridge then committed its old mark for the new topic.

## Fix

Each mark holds Kafka's id of the topic. The bridge asks a broker for that id after it has read records, and before it commits their plan. If the id has changed, it logs that and joins afresh. Kafka has dropped the group's offsets with the topic, so the new one is read as by a new group.

A commit can still land just after the topic was made anew. That mark names the old topic, and a bridge that finds such a mark stops and asks for a reset of the offsets. It does not begin again by itself, because a topic that was copied to another Kafka cluster with its offsets looks the same, and would count twice.

To check that the committed mark is still the bridge's own would need no new field. But one such late commit would restore the old mark, and every later check would pass.

## Cost

The mark has a new field, `topic_id`. Earlier marks get the id that the topic has when they are next opened. Each commit first waits for the topic's description, which a second client of Kafka fetches.
Records of the deleted topic that the bridge had read but not yet planned are dropped with the topic. Brokers before Kafka 2.8 have no ids, and the check relies on the broker that answers having heard of the deletion.

## Test

`KafkaBridgeIT.aTopicThatIsMadeAnewWhileTheBridgeIsPausedIsReadFromItsStart`, `BeginningTest.aBridgeCommitsNothingOnceItsTopicWasMadeAnew` and `theMarkOfAnotherTopicStopsTheBridgeUntilItIsReset` fail without the check.
The tester's two cases now save 150 of 150 and 20,000 of 20,000 records.

## Review

A tester who did not write the fix made a topic anew on a real broker while its bridge was paused at offset 100. With 150 new records, all were saved, also with `--since now` and more partitions. Bridges of this build and of the one before took turns on one group, and saved each record once.
On three brokers with SASL, two bridges that had only the right to read saved 32,040 records exactly once, through three pauses and three kills of brokers and three kills of a bridge. The topic was not made anew there, and the cost in throughput was not measured.

The fix as it was reviewed missed two cases, because it looked the id up only for a commit. With 30 new records, the bridge exited, saying that Kafka no longer had offset 100, and a restart saved all 30. With exactly 100, it saved none until another record came, and then all. [Both are fixed](bridge-misses-smaller-recreated-topic.md).
