# Two costs that grew with a backlog

Status: in force. A line for credit is reviewed without a pass over it, and a wholly redated batch is not decoded for its receipt.

## The problem

Work that grows with a backlog makes the backlog grow. Profiles of cold one-core nodes that had fallen behind showed two such pieces:

| Work | Share of the nodes' CPU | With a throw-away patch |
|---|--:|--:|
| Every 50 ms, each waiting request was copied and looked at, under the lock of all credits | 1.0 to 1.9% | 0.2 to 0.3% |
| The receipt of a redated batch decoded its events again, and listed them one by one | 0.7 to 2.6% | 0.2 to 0.3% |

Side by side, those patches raised what overloaded nodes confirmed in 40 s from 20 to 24 million events, and from 22 to 32. Each ran once, so neither gain in throughput is proven. The product's own code was not measured again.

## The choices

**The review.** The patch looked at the first 16 sources, and at all only once a second. So deadlines came up to a second late, and a flood at the head of the line could hide the punctual senders behind it, for whom a window must wait.
`Waits` keeps the requests by age and by deadline, and an array of those that count as held. Deadlines, the longest wait and the sample are then as exact as before. A request that waits costs two or three more steps in a tree.

**The receipt.** If a batch's latest event lies before the oldest open window, its receipt is one window and a count. The bytes that are sent stay the same, about three for each event. The patch copied them from a table of all indexes, and we write them in a loop without objects.
A shorter form on the wire would need a new client. The Java client now also reads such a receipt without an object for each event.

## Tests

`WaitsTest` compares the line's answers with a pass over all of it. `FramesTest.aReceiptOfWhichAllIsRedatedIsWrittenAsIfItListedEachEvent` compares the bytes and the JSON.
