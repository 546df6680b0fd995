# How an event carries a flag

Status: in force. By a byte for each event, which a batch or an entry has only if one is set.

## The problem

Two spans with `ot=th:f` stand for about 32 requests. Magpie ranked them below three plain spans, as `2..2 certain`, and nothing said that they were sampled.
The count of such spans must be exact after any takeover, so the fact has to be in the log. A flag for failed requests is to follow, for every kind of sender.

Scaling counts up was not considered further: an estimate has no deterministic bound.

## Options

None was measured. The choice follows from what each would touch.

| Where | Why not |
|---|---|
| A count in each batch's head | A batch is split by group, by window and by what is already saved. |
| Batches of sampled spans apart, with a bit in the label | It would do for spans, but a client's batch has failed events among the others. |
| The four spare bits of a span's time | Only spans have those. |
| A bit in each event's region index, in a new version of the batch | It changes the decoding loop that every event passes, and the versions already stand for the stamp and the watermark. |
| The spare bit of the entry's control byte | There is one, and two flags are needed. |
| **A byte for each event, after the batch's events and as the entry's last column, only where some event has a flag** | Chosen. |

Bytes after the last event were always refused, and an entry's columns always had one number. So neither needs a new version: what 0.3.0 stored is what is still written without flags, with the same digest.
A batch or entry without flags pays one test. One with flags pays a byte for each event on the wire, and a packed column in the log.

## Adding a flag

Add its bit to `EventFlags`. The builder, the splitter, the digest, the entry and replays then carry it. What is left is to set it where batches are read, and to count it in `Tally`, as `sampled` is.

A span's fingerprint does not cover its flags, so a retry that a sampler has marked on the way is still a retry.

## The flag `failed`

It took the second bit. What had to be decided was at the edges, and none of it was measured.

| Question | Choice | Why |
|---|---|---|
| Where do the totals by region travel? | In `Failures`, a map beside the summaries | Inside each latency summary they would have changed a stored form that 0.3.0 also wrote. A region without failures costs nothing. |
| Where is it in a replay's CSV? | Always, as the last column | Readers that go by position or by name keep working. One that insists on seven columns breaks. With an optional column, `replay` followed by `fold` would by default lose the failures. |
| Which words does CSV take? | `true`, `t`, `1` and their opposites in any case, and an empty field as false | Spreadsheets and databases write those. Without a header only `true` and `false` will do, since in `7,1` the 1 may be a decimal. |
| A server span fails inside another that succeeds | The outer one decides | It is the one that stands for the request. |

The simulation derives the flag from an event's latency, and the generator from spare bits of a draw that it already made. So every seed keeps its story.

## The second round

With a sampled span no merchant is `certain`, which would have made the publisher ask the shards again in every window. It goes by the proof for the counted events instead.

## Tests

One span in seven in the simulation's exports is sampled. Its model reads the column from the durable bytes, and checks every result and rollup. `verify` checks both claims against the binary replay,
and `OpenTelemetryIT` does so with the Java SDK.
