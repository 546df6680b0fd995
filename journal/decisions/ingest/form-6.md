# Form 6: an event is encoded once

Status: in force. Clients send Rice codes and ranks in a list, in their own order, at 4.8 bytes an event. A node checks and decodes them in 8 ns.

[The protocol's page](../../../docs/design/binary-protocol.md#form-6) has the bytes. [log-what-came.md](log-what-came.md) says how they are logged, and [making-lists.md](making-lists.md) where lists come from.
This overturns [dictionary.md](dictionary.md).

## The problem

In 0.5.0 the servers took 134 ns an event. The owner took apart what the client had encoded, and encoded it again. An event took 9.4 bytes from its client, though its entropy is 3.5:
15.8 bits of latency, 9.4 of merchant, 2.3 of time and 0.8 of region. Now that a standby also counts every event, whatever is done to read one is done twice.

## The codes that were tried

The first four rows are early measurements, from a prototype on the reference load with batches of 250. Most of the rejected sizes there were counted, not encoded.

| For | Options | Chosen |
|---|---|---|
| Latencies | varints 21.1 bits, one width 19.3, Rice 16.4. Huffman could save 0.6 more | Rice, with the unary part apart. Counting its ones checks it |
| Merchants | a dictionary for each session: 3.4 bytes if begun in each window; 2.6 if kept, and 2.1 more for its checkpoints. A group's list: 2.3 | the group's list |
| Order | by time 26.1 bits, by latency 25.4, by merchant 26.6; sorting takes 11, 52 and 96 ns | none: see below |
| Labels | a table in each batch: 3.3 to 16 bytes. Listed tuples: 0.7 to 1.3 | a second column like the merchants' |
| The list's length | 1,023 names: 5.60 bytes an event. 4,095: 5.18. 16,383: 4.84. 32,767: 4.70. None: 7.98 | up to 32,767 |

Where the form departs from the prototype:

- **Events are not sorted.** The prototype sorted by time, so a converted batch would have needed its permutation in the log, and each client a map of indexes. Signed steps need neither.
  A batch in order pays nothing. One in wholly random order pays 0.9 bytes an event, and 5 ns in the check.
- **A class is the top bit of number + 1,** not the number's length. That doubles the longest list, and costs about 0.1 bits an event (estimated).
- **The list's id comes last.** Readers take whole words, so 8 bytes must follow the last column. The id is those bytes. Without padding, the log can hold a batch's bytes anywhere.
- **Digits are packed in their natural order.** Python and Node then pack and unpack them with one library call. Java pays for spreading them: about 7 ns for each spelt name, in all.
- **Limits count events.** An event can take 6 bits, so each is charged 5 bytes, as rows were. A forwarder cannot know how long listed names are, so a batch with a list has at most 10,000 events, which fit 2 MiB as rows whatever their names.
- **Regions are ranks too,** which saves 0.5 bytes an event. The price is that the receiving node cannot see them, so the owner must check them against the registry.

The plan was to check while decoding. It turned out better to check without decoding: ones are counted and classes summed a word at a time. A forwarder needs that check anyway, the owner must have it before it logs,
and the decoder is then free of checks. The exception is a list whose length is not 2^k - 1, or repeated names without a list: the highest number must then be found, for about 3 ns.

## What it costs

[CodecCost.java](form-6/CodecCost.java), seed 22, JDK 17, on three cores of a fully loaded virtual EPYC. Times are ns of CPU for each event, and runs differ by up to 15%. Each batch was decoded and compared first.
Cells read form 5 → form 6. "Read" is the check and all columns that counting needs. Lists have 16,383 names.

| Traffic, batch | Bytes sent | Java encodes | The port parses | Read | Converting rows | Converting form 5 |
|---|---|---|---|--:|--:|--:|
| **Reference, 250** | 9.26 → **4.84** | 49 → 59 | 27 → 3.9 | **8.2** | 53 | 48 |
| 10 million merchants, 750 | 8.56 → 4.73 | 43 → 51 | 21 → 2.5 | 7.2 | 43 | 38 |
| Reference, no list | 9.26 → 7.98 | 47 → 67 | 26 → 9.1 | 16.7 | 67 | 56 |
| A wholly stale list, 750 | 8.34 → 6.60 | 42 → 82 | 22 → 2.8 | 8.7 | 75 | 52 |
| Flat, no list, 750 | 12.94 → 11.14 | 41 → 51 | 27 → 3.8 | 12.8 | 46 | 49 |
| A flood of keys, 750 | 11.92 → 9.56 | 45 → 69 | 28 → 3.3 | 11.3 | 63 | 64 |
| Names of words, 250 | 13.11 → 5.95 | 57 → 56 | 14 → 5.7 | 10.6 | 50 | 46 |
| 1,000 regions, 250 | 10.04 → 4.97 | 51 → 59 | 26 → 5.5 | 9.4 | 53 | 48 |
| Times in random order, 250 | 10.03 → 5.74 | 56 → 64 | 26 → 9.1 | 13.1 | 57 | 52 |
| Reference, 20 | 18.73 → 9.83 | 69 → 103 | 63 → 22 | 25 | 107 | 112 |

The floor for reading is about 25 instructions an event, or 2 to 3 ns here (estimated; the machine has no counters). Of the 8 ns, the check takes 2.8, which includes the first touch of the bytes.
Latencies take 2.4, merchants 2.2 and names 1.3 when each is timed alone. More would need vectors, which JDK 17 has only as an incubating module. That was not tried.

Python encodes an event in 1,810 ns and 5.0 bytes, against 1,120 ns and 27.6 bytes in rows ([client_cost.py](form-6/client_cost.py)). Node takes 535 ns against 346 ([client-cost.mjs](form-6/client-cost.mjs)).
At 1,500 events a second, the difference is a thousandth of a core.

## Each step's gain

| Step | ns, before → after |
|---|---|
| Rice: a table takes the unary part a byte at a time, and one word gives three numbers' low bits | latencies 3.7 → 2.4 |
| Classes: tables for each pair, and two events in the halves of a long | merchants 2.8 → 2.2 |
| Ids of one even length get a loop of their own, with the fields in locals | names on flat traffic 10.1 → 6.6 |
| The span of unsorted times is found in ints, since `Math.min` of longs branches | check 10.8 → 6.4 |
| Converting form 5 looks up each distinct name once, and the searches go in stages | 58 → 51 |
| The older columns are unpacked four numbers at a time | 51 → 47 |

**What did not help.** Taking all searches of the list in stages, without branches, was meant to overlap their cache misses. On rows it changed nothing that could be measured (54.6 → 54.3).
Nor did a simpler loop for writing the unary part. Moving a field out of the loop that shifts numbers past the repeated names gained nothing either.
**Converting stays dear.** The guess was 45 ns, and it takes about 50, in some thirty loops of which none has over an eighth. It is paid once, and only for JSON, OTLP and old clients.

## Labels and amounts

Their columns are part of the form, and cost nothing when absent. `BatchBuilder`, the cursor and the splitter carry them, and they are left out of a digest of values, so a retry may add them. [labels.md](labels.md) has the ways in and out.

## How it is tested

- `CodedRoundTripTest` sends random batches of every shape through a client's encoding, a conversion and a split. `CodedEventsTest` breaks each rule by itself. `SpecificationTest` reads the examples from the protocol's page.
- `BatchFuzzer` ran 8.5 million inputs and `NameListFuzzer` 4.9 million, and found nothing.
- `ClientListsIT` holds the three clients to the same rules. Six bugs planted in Python and Node failed its six cases.
- Of five bugs planted in the codec, one passed: no random batch had a latency that fits an int and is over 128 times the mean. That case now has a test.
- On three real nodes, Python and Node sent 651,900 events through a kill and a change of lists. The replay had exactly those.
