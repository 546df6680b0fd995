# A broker with stale metadata made the bridge skip records

Status: fixed for a bridge that is running. It had been a suspicion, found by reading.

## How it showed

Two Kafka 4.4 brokers, and eight bridges with a topic and a group each. Each saved 100 records. Then one broker was cut off from the controller, and the bridges were paused while the topics were made anew with 150 records. The cut ended 25 s later.

Two of the eight saved only the last 50 new records, and printed `"saved":150`. They stopped only after the cut had ended, with advice to reset the offsets.

Three earlier tries showed nothing. In two the broker was not cut off at all: it reaches the controller at the address that the controller names, and not only through the proxy that had been stopped. In the third the trial's own producer did not get the new topics filled.

## Cause

The bridge asked for the topic's id through a client of its own, which can talk to another broker than the consumer does. The consumer had moved on to the new topic at the old offset, while the other client still heard the old id.

## Fix

1. The id that the consumer fetches by must equal the id that a broker gives now. Otherwise the bridge joins afresh. Kafka's consumer does not show its ids, so they are read by reflection, and a test fails if a new client keeps them elsewhere.
2. A bridge remembers under which id it has committed. If those offsets are gone or name another topic, that topic was deleted, whatever a broker says. The bridge waits.

| Build | Bridges | Right | Skipped records | Saved the old topic twice | Stopped |
|---|---|---|---|---|---|
| 0.3.0 | 8 | 6 | 2 | 0 | 2 |
| With 1 alone | 8 | 4 | 0 | 2 | 4 |
| With 1, and 2 for offsets that are gone | 16 | 16 | 0 | 0 | 1 |

The first fix alone was worse than none: each new join was a chance for both clients to hear the stale broker, and a group without offsets then read the deleted topic from its start.
The one stop in the last row came when both clients heard the old id after the new topic was saved. The case of offsets that name another topic was added for it, and has only a unit test.

Asking the controller would settle the id, but no request that brokers pass on to it gives one. An admin client cannot be pointed at the partition's leader either.

## What remains

- A bridge that is started while a broker is behind has no memory. If both of its clients hear that broker, it reads the deleted topic again, and stops once the broker has caught up.
- A running bridge whose offsets Kafka has lost now waits and says so, until it is restarted.

## Test

`BeginningTest.aDeletedTopicThatAStaleBrokerStillShowsIsNotReadAgain` and `KafkaBridgeTest.theIdsThatAConsumerFetchesByCanBeSeen`. No test in CI has two brokers, so none shows the comparison of the two ids failing.
