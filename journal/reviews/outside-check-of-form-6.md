# An outside check of form 6

Status: a review. Five runs with 7.5 million events, under kills, pauses and an upgrade, showed no lost or doubled event, no false bound, and no name in another token's list.

The tester wrote none of Magpie. The sender, [audit/form6.py](../../audit/form6.py), was written from [the protocol's page](../../docs/design/binary-protocol.md) before its author had opened the product's codec.
[audit/lists.py](../../audit/lists.py) has the drills, and [audit/promises.md](../../audit/promises.md) the promises, of which P159 to P162 are new.

## The runs

Each run had JSON senders, six sessions of the new sender, two senders of malformed batches, the Java, Python and Node clients, and readers on every node.
The busy merchants changed every six windows, and of five such spells one was a flood of 90% new names and one was flat. Up to three runs shared four cores, so nodes were often starved too.

| Run | Commit | Seed | Cluster | Faults | Events | Windows |
|---|---|--:|---|---|--:|--:|
| A | 8a93c7c7 | 11 | three nodes | pauses of one and two, a kill, a stop, 15% of the CPU time, retired regions, a crash of all; then a restore into 96 shards in 6 groups | 1,129,767 | 61 |
| B | 8a93c7c7 | 12 | three nodes of 0.5.0, and that release's three clients as well | upgraded node by node, taken back, upgraded again and finalized; then two pauses, a kill and a crash of all | 3,173,002 | 162 |
| C | 8a93c7c7 | 13 | four nodes with TLS, and two tokens that may only send | a kill, a CPU quota, nine pauses, mostly at a close, a stop, retired regions | 933,150 | 51 |
| D | 1dc2ccac | 14 | a spread of 4, so that batches span groups and there are no lists | two pauses, a kill, retired regions | 591,062 | 32 |
| E | 1dc2ccac | 14 | four groups, and two more heavy sessions | five pauses, two kills, a CPU quota, a stop, regions retired twice | 1,629,286 | 26 |

D and E were the drill `lists` with those settings and faults, and without the restore. D failed the drill's demand that lists be used, as it had to, and nothing else.
A was then repeated at affda903 with the seed 15, and kept every promise for 1,154,373 events. The counts below leave that run out.
The three libraries' frames were read on the wire in it: 141 of 222 from Java, 103 of 179 from Python and 153 of 170 from Node used a list.

## The verdicts

All were kept. A case of an event is a distinct event, so equal ones count as one.

| Promise | Cases |
|---|---|
| The replay holds just the new sender's events with a receipt, once, and in the window that the receipt gives for that index. | 4,305,335 events, with 290,509 redated |
| The same for JSON, which owners now convert. | 492,415 events |
| The libraries save each event once, give none up, and count the redated ones. | 2,505,429 events of 18 clients |
| All tries of a batch get one answer. | 10,273 batches, of which 3,874 got a receipt with one of 67 lists. Those got 797 repeated receipts. 238 receipts came after that list had cost some batch a refusal, and 55 batches were withdrawn for their list. |
| Totals are exact. Counts, `certain` and percentiles lie within their bounds. | 332 results, with 2,267 counts that were not exact, and 16,832 checks of percentiles |
| A result never changes, and no answer is stale. | 14,617 sightings and 7,290 reads |
| Queries and rollups have exact totals and true bounds. | 29,242 and 118,068 checks |
| The binary replay equals the CSV, and `verify` passes. | 20 windows; all windows |
| A malformed batch gets a refusal of its own, and is not saved. | 2,847 batches. Of 1,170 more with a random byte changed that the audit could still read, 950 were saved just as it read them, and the rest refused. |
| A token learns no name of another's, and cannot use its list. | 714 pieces and refusals, in C |
| After a restore into other shards, results are the same bytes, and rollups are true. | 2,061 checks, in A |

Without a cluster, 60,000 sound and altered batches went to `Batch.parse`. It took 24,939, and read each as the audit does. It refused no sound one, and threw nothing but refusals.
[audit/test_form6.py](../../audit/test_form6.py) tells 19 lies to the new judges, and each is caught.
Two bugs were also planted in the server, together: nodes offered any token's list, and owners took any token's. The drill with two tokens then broke P159, P161 and P162.

## Can a stranger write a client?

Yes. The codec gave the bytes of all four examples at its first run, and real nodes took its batches at once. The page was corrected where a writer had to guess, or where the node asks for more than it said:

- Keys of labels must match `[a-z][a-z0-9_]{0,31}`, which it did not say.
- The column of amounts has a number only for each event with an amount, and that of steps has one fewer than the events.
- "A larger one" left out the number r itself.
- It did not say what *optional* means, or that a settled batch's refusal is to be ignored.

An unknown option, a wrong home and nine labels all got "a column is too large". That refusal now gives the number, its offset and its limit.

## "409 too_old" after hand-overs

Nodes on forty real machines logged this for Java clients. **No events were given up for it.** A node forgets the sequences below a session's `settled below`, which the client raises only past batches that have their answer.
A try that still waits on an abandoned connection then gets 409, and the client ignores it. A client that does give events up logs that, and none of the 96 senders' logs of two such runs has that line. The first of those runs was from before that day's quicker takeovers, and has the 409 too.
The new sender drew 199 such answers here, each for a batch that it had settled. The warning is noise, and a node could keep it out of its log and of `too_old`.

## Not covered

- Partitions, power cuts, bad or full disks, and wrong clocks, with lists in use. No result was partial.
- Rates above about 15,000 events a second, more than four nodes, and the default window of 10 s. So no list was near its full size, and the width of bounds in large floods was not measured.
- Nodes that ask for longer intervals, which takes thousands of connections. Whether the CPU quota led to a hand-over was not looked at.
- Trimming of logs that hold lists, the expiry of sessions, and a fifth token that ousts a list.
- Labels and amounts were sent and accepted, but nothing gives them back yet.
- In B, rollups, series and histories were not judged, since 0.5.0 lacks their fields on late events. Queries were. The upgrade ran without TLS.
- OpenTelemetry and the Kafka bridge. Each run was made once.
