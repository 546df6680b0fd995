# Exactly once from Kafka

Status: in force. Commit a batch's name and offsets first; withdraw it before setting records aside.

## The problem

Kafka's offsets and Magpie's log share no transaction. Committing after sending repeats a batch after a
crash, which Magpie absorbs only if the repeat has the same name *and the same records*. But a second
reader's fetches end elsewhere. If it sends offsets 0 to 150 under the name of a saved 0 to 100, it gets a
receipt, and 50 events are lost without a sign.

## Options

| Where a batch ends | Why not |
|---|---|
| One record a batch, its offset as the sequence | A batch's overhead for each event, and 1,024 events under way at most. |
| At each multiple of N offsets | A quiet partition waits without end for its N-th record. |
| At each tick of the records' timestamps | Those need not rise, and only a later record proves a tick closed. |
| Anywhere; Magpie drops offsets that it has seen | The most robust, but an offset for each event in the protocol and the log, for one kind of sender. |
| **Anywhere, but written down first** | Chosen. It costs a commit before each batch, which also records that the last is done. |

Only the last was built.

## Where it is written

In the metadata of the group's committed offset. That needs no topic, disk or store of ours, lag shows in
Kafka's usual tools, and above all Kafka refuses commits from a member that was replaced. The counts lie
there too, so they survive crashes exactly.

- **A commit can land late.** `commitSync` retries on a new connection, and the first try might then overwrite
  a later plan, which brings back the problem above. So commits are asynchronous, and one without a clear answer
  makes the bridge leave and join as a new member. Asking for a rebalance would not do: a member that rejoins
  unchanged can keep its generation. This is reasoned, not seen; no test delays a commit.
- **Compaction** cannot be undone, so "the same records" cannot always hold. It need not: the plan is a range of
  offsets, so a retry can only lack records, and none can move to another batch. The alternative, stopping
  whenever a hash of the batch differs, would call an operator for a case in which nothing is wrong.
- **A refused region's** records are marked in the plan, a bit for each offset, once the batch is [withdrawn](#saved-or-set-aside).
  The rest is committed again and sent under the next name.
- **The source is the partition**, not the record's server. A batch has one source, so 6,000 servers would
  cut each fetch into thousands of batches.
- **409 is not the only doubt.** Later still, Magpie forgets the session and would save the batch again, so
  a plan's sequence is its time, which the group checks. And a paused bridge can hear 409 about a batch that others finished long ago, so it
  commits once more, as proof that the partition is still its own, before it stops for an operator.

### If one partition's offset is lost

It was suspected that this breaks the promise of exactly once, since the partition then begins where it first did and its records count again. They do, but the promise has always held only while [Kafka keeps the group's offsets](../../../docs/reference/kafka.md#why-it-is-exactly-once).
The bridge sends nothing from a partition before Kafka has confirmed an offset for it, so no kill or pause of a bridge leads there. It takes an operator who deletes the offset, or a broker that loses what it confirmed. This is reasoned, not run.

## Saved or set aside

A refusal speaks for one try. When the smaller batch kept the name of the refused one, a paused bridge could still send the
whole plan. If the region was allowed by then, or the name was already saved, its records got into each group that the smaller batch
had not reached. A test that repeats the refused try found 31 of 40 such records saved.

| Option | Why not |
|---|---|
| Send the smaller batch under a new name | The late try then saves the good records twice. |
| Ask about the regions before planning | A region can be retired between the question and the batch. |
| Stop in doubt when an inherited plan is refused | A rebalance at the wrong moment would call an operator, who cannot see the paused bridge either. |
| Push the session's floor past the name | That stops the late try, but no longer tells if it came first. |
| **Withdraw the batch** | Chosen. Each group decides once, in its log, between a try and the withdrawal, and says which won. |

A withdrawal is a piece without events, so the log needs no new kind of entry. A split batch can be saved in one group and
withdrawn in another; hence the plan's second set of bits, and at most 8,000 offsets. Each refused region costs one more request.

## Speed

Batches go as JSON over HTTP, one under way for each partition. The Java client would be cheaper, but it chooses
its own boundaries and names. One bridge with a 256 MB heap took a backlog of 3,000,000 records in 8 partitions
to a single node within 9 s of its start, and a replay held each once. That was one run, on a busy machine.

## What went wrong

At first a refused region's records were simply left out of the next try, on the argument that holds for
compaction. The fault test then counted 11 bad records as saved. A successor had sent the whole plan, and a node
does not refuse a batch whose name is already saved, so the *larger* try got the smaller one's receipt. Hence
the second commit, and a test that forces the case.

The fault test also once ended with 207 records unread, after it killed the broker just behind a transaction's commit.
The broker's log said that it had skipped that transaction's markers, taking the partitions for deleted. With
no bridge at all, each of three lone brokers had its last stable offset stuck within two such kills. Readers of
committed records must wait there, and the bridge did. The test now waits for the markers before it kills the broker.

## That the tests can fail

A bridge that ignores the plan it inherits loses 52 of 153 events in the compaction test,
and fails all six seeds of `LaneTest`.

## The tests of version 0.4.0

`KafkaBridgeIT` runs real bridges between a Kafka 4.4 broker and three nodes, and judges by replay.
Under committed and aborted transactions it kills bridges and pauses one, also just when a batch is saved and
its answer lost, and kills a node and the broker. Other tests compact a batch before its retry, repeat a refused
try after its region is allowed, provoke doubt, inherit plans that are hours old or days ahead, and use TLS and tokens towards Magpie. None uses several brokers ([one trial did](../../bugs/0.4/clients/bridge-stale-topic-id.md)), or Kafka's own TLS or SASL.
