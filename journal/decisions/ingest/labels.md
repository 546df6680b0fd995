# Labels and amounts: the way in and the way back

Status: in force. Every way in takes them, and a bad one never costs its event. Three listed labels in 2,000 combinations cost 1.0 byte.

[The guide](../../../docs/guide/labels.md) has the rules, and [form-6.md](form-6.md) the columns.

## The problem

Form 6 could hold tuples and amounts, but nothing made them, no list ranked them, and no replay gave them back. A log also dropped them from finalizing until its next seal.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Are labels part of a retry's digest? | 0.5.0 skips them in JSON, so with them its batches would get 409. Two digests, tried in turn, would tell which try was saved, but a split batch that is saved both ways would get 409 for ever | They are not. The price: if the first try was saved before finalizing, a later retry's receipt does not say that its labels are gone |
| The time from finalizing to a log's next seal | Refuse with 503, which redates up to a window of events; change the format within a window, though late events and senders are recorded by the window's format; or let the entry hold form 6 under a head of format 10 | The last. A labelled batch proves that all nodes can read it, and readers already tell entries apart by their items |
| Who ranks the tuples of JSON and spans? | The node that takes them, but then a retired list would withdraw a batch whose sender knows no lists; or the owner | The owner encodes again any batch with labels and no list |
| Labels that take a JSON batch over 2 MiB | 413, though 0.5.0 took that body; or save it bare | Bare, and the receipt says so. Clients end their batches early instead |
| A handle | An object of one client that holds the joined tuple; or the labels alone, with the client remembering what it has joined | The labels alone. The load generator's 6,000 clients share 2,000 of them, and one cache serves maps and handles |
| Which attributes label a span | The cluster's schedule, as for the merchant; or each node's file | The file. Labels pick no group and are in no fingerprint, so a retry counts once either way |
| A replay as CSV with all keys | The server reads the range twice; or the caller names the keys | The caller. `magpie replay --labels` makes the first pass itself, and JSON needs none |

A tuple of over 512 bytes gets no rank, since a replay spells each listed tuple out again for each batch.
Own tuples count as repeated once that spares about a bit an event. With the merchants' rule, a piece could have been a megabyte larger than its batch.

## What it costs

[LabelCost.java](labels/LabelCost.java) and [PlainCost.java](labels/PlainCost.java): batches of 250, Zipf 1.1, seed 1, JDK 17, ns of CPU for each event, the least of 41 rounds.
The machine was shared and busy. **Runs of the same code differ by up to 40%,** so only the bytes are exact. No merchant is listed here.

| | No labels | Three labels, 2,000 combinations | And an amount for each |
|---|--:|--:|--:|
| Bytes, tuples listed | 8.12 | **9.12** | 11.37 |
| Bytes, no list | 8.12 | 30.24 | 32.36 |
| Java encodes, tuples listed | 69 | 210 | 150 |
| Java records, with a handle | 152 | 174 | 148 |
| Java records, with a new map | | 328 | 346 |
| A node parses JSON | 125 | 890 | 930 |

Without labels, before → after, in four pairs of runs: JSON 115–145 → 110–135, OTLP 1,381–1,494 → 1,323–1,474, and `record` 79–105 → 88–118.
So a rise of 10 ns in `record` cannot be ruled out. In the three pairs before those, it was 91–108 → 84–92.
A span with a route and a status takes 1,870 to 2,470 ns, where it took 1,210 to 1,550 when they were skipped.

| Step | ns, before → after |
|---|---|
| Joining labels in an array, and not in a `TreeMap` | labelled JSON 1,214 → 890, though the first is a median and the second the least, so part of the gain is the method's |
| A span's attribute is compared only with the wanted keys of its length | spans without labels had become 11 to 18% dearer; now they are not |

Labelled JSON is still seven times as dear as plain JSON. Half of a batch's 250 events bring a new tuple, which is read into strings, spelt out, and read again when the batch is checked.
A cache across requests would spare that, but senders' keys are kept out of tables that outlive a request.

**Not measured:** a cluster's CPU and logged bytes with labels, and the cost in Python and Node.

## What went wrong

`SentBatch.decode` began to return form 6 for labelled batches, so that they survive a split. `bench` still expected rows: its tally never finished, and `bench --labels` hung. It now asks for `decodeBare`.
The first measurement of a cluster found that, and was lost to it.

## How it is tested

- `JsonLabelsTest` has each kind of bad field, and compares the quick parser with the general one on 40,000 damaged bodies.
- `ClientLabelsIT` holds the three clients to the same cases. `LabelsIT` sends through real clusters, and `RollingUpgradeIT` from 0.5.0 through finalizing.
- Eight bugs were planted at once, in the JSON reader, the log, the lists, the spans, the CSV reader and each client. The test for each failed.
- Of 69 variants of a small CSV file with labels, none was misread in silence. A status that a program has rewritten as `402.0` stays that text.
