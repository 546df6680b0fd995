# The bridge exits if its topic is missing for some seconds before it is made anew

Status: fixed.

Found by a tester of [the fix for shorter new topics](bridge-misses-smaller-recreated-topic.md). That fix did not cause it: the build of deac6ddc does the same.

## How it showed

On a real broker, the topics of running bridges were deleted, made anew after a pause, and given 30 records each. [The guide](../../../../docs/guide/kafka.md) says that a bridge then joins afresh.
After pauses of 15 and 16 s, all three bridges had exited with status 2 and the message `Kafka has no topic named`. After 6 s, one of two had. Without a pause, or with one of 3 s, the bridges ran on and saved all 30.
No record was lost or doubled: a restart saved all 30 each time.

## Cause

Every ten seconds the bridge reads the group's counts. `Membership.partitionsOf` takes a topic without partitions for a mistake in the options, and throws an exception that `KafkaBridge.run` does not retry. That is right only at the start.

## Fix

A missing topic is now a passing error, after which a running bridge joins afresh. Only the first look, at the start, takes it for a mistake in the options.

## Cost

A bridge whose topic is deleted for good runs on, and warns about every ten seconds.

## Test

`BeginningTest.aRunningBridgeOutlivesTheTimeBetweenATopicAndItsSuccessor` fails without the fix.
The tester's case was run again: all four bridges ran on, and saved 30 of 30.

## Review

A reviewer who did not write the fix read it and found no harm. The new error ends a spell as other passing errors do, so the next spell begins at the committed marks and checks the topic's id. The bridge never creates the topic that it waits for.
On a real broker at eda9de6e, a bridge that was started on a missing topic still exited within four seconds, with status 2 and `Kafka has no topic named absent`. So did `--counts`. A search found no test of that.
By reading, a bridge that is stopped while its topic is missing logs "Joining the group afresh" once more, and ends without printing its last counts.
