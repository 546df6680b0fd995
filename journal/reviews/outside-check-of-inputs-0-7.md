# An outside check of inputs and memory, for 0.7

Status: its three finds are fixed. The small finds and leads below say which remain.

Someone who wrote none of the fixes tried for about twenty minutes to end or stall real nodes with input that the documents allow, on a very busy machine. The three scripts that first showed the bugs no longer did.

## Finds

| What | Now |
|---|---|
| One series from a view with many units ended a small node, and a larger one a node of 2 GB. | [Fixed](../bugs/0.7/history/series-ends-node.md) |
| Four scanned series over 1,000 regions and 390 windows ended a small node. | The same fix |
| An idle small node refused a series of 1 KB for good. That came from the fix for breakdowns. | The same fix |

An outside check of answers found that [a source was cleared of an outage](../bugs/0.7/windows/source-cleared-of-an-outage.md), which is fixed too.

## Small finds, each seen once

- The target `100e2147483647` got 503, and a view with `"former": 17` got 200. Both now get 400.
- An objective that states `from_window` passes for a restored one, and skips the rules on `by` and decimals. That stays, so that every backup restores.
- Some 400s for views have no `field`: an empty condition, a bad value, or a key twice in `by`. Open.
- Under 16 wide definitions, four equal readers of a small owner all got 429. An idle small node gave 429 to two of four equal series. Open.
- The limit on time holds for each point of a scanned series, and not for the request. Open.

## What held

A small node owned two groups beside a steady sender, which waited 2.6 s at most and got one 429. It took:

- 48 senders at once with 50,000 events each, and batches with 150,000 keys of labels.
- JSON whose common labels overflow, which got 413, and 100,000 keys on one event.
- Eight exports at once with 2,000 sources or 6,000 spans. Most got 503. The rollup then had 741 events more than were confirmed; whether those exports were partly saved was not checked.
- 14 views of three keys and two objectives of 10,000 merchants, with 1,024 long rows of 32 long units. The rollup equalled the receipts.
- Four readers at once of each other route, and 36 that hung up, after which it still lent for its largest breakdown.

Batches with the widest tuple, or with 50,000 units, were replayed whole by a small and a large node.

## The tests that were changed

`OwnTuplesTest` is as strict as the test of the cache that it replaces. `CodedRoundTripTest` had lost the port's first reading of a frame, which is back. `SmallNodeIT` takes a refusal as a pass for most reads, and so missed all three finds; its test of a series demands an answer.

## Not tried

Batches that use a list, beyond the first script; gRPC, protobuf and gzip; the relay's share; a hung thread; faults under these inputs; and a cap on the process's memory beside the heap's.
