# Spans that come again in other company count again

Status: fixed. [An index over the log](../../../decisions/spans/span-index.md) has since lifted the limit under "Cost".

Found by the authors, who had described it as a limit. The checks from outside of commit d1b29dd counted it as a bug.

## How it showed

The documents admitted it, and the tests below showed it. An SDK sends an export to a Collector, misses the answer and sends it again. The Collector joins each copy to other exports, cuts it up or regroups it, and Magpie counted both.

## Cause

A group knew a retry by a hash of a whole batch. With other spans beside it, the same span was in a batch of another name.

## Fix

Each span now has a fingerprint: a hash of its ids, times, source, merchant and region. A span without a source gets its `otlp-N` from that hash, so it always reaches the same group.
The fingerprints travel beside the batch (`SpanIds`) and lie in its log entry. The owner takes out the spans that it has saved, and logs only the rest. So a replay or a takeover learns exactly what was saved.
A batch's name no longer decides anything.

A group remembers each span for six minutes, in the memory that held the exports' names. When that is full it answers 429, and it never forgets early. One source now has a share, because a single busy server could otherwise fill the table.
Spans that are too old to tell, or too far ahead, are rejected one by one, and the answer counts just those.

Spans without an id are invalid in OpenTelemetry, and are still known only in the same company. Two exports with one equal span each may be a retry or two requests, and no receiver can tell which.

| Tried or weighed | Why not |
|---|---|
| Name each entry of an export by itself. This was the first fix | It knew an SDK's export in any company, but not one that was cut up. |
| Keep the spans in sorted runs, as the exports' names were. This was built | A span with an old date had to be looked for in every run, which took 21 to 62 µs. A sender could have stalled a group with that. One set of sorted pages takes under 2 µs. |
| A Bloom filter in the same memory | At the design load it would take about a third of all new spans for retries. |
| Forget the oldest spans early when memory is short | New spans that come out of order would be rejected for good, where 429 lets them come again. |
| Keep only each batch's time range on the heap, and read the fingerprints of overlapping batches from the log | It was not built. It would give back the capacity, and the log now holds what it needs. But the owner would wait for reads that senders can cause, and trimming would have to keep those entries. |

## Cost

**The number of spans is now limited by memory.** A group took 1,900 exports a second of any size, which at 512 spans each is nearly a million spans. These figures are for the table alone, with the budget of a 2 GB heap and windows of 10 s, over 19 minutes of its time:

| Senders | Spans a second |
|---|---|
| 40 sources without tokens | 1,797 |
| 40 sources of one token | 1,431 |
| One source without a token | 1,255 |
| One source with a token | 1,004 |

So the default 16 groups take about 29,000 spans a second, a hundredth of the design load. The limit grows with the heap. Exporters drop what is refused for too long, so a larger fleet must use the Java client, which pays nothing for this.

No promise names a rate for OpenTelemetry, and what a full table refuses gets 429 and is not lost silently. But the small table does break the promise that lighter senders are not refused, which is [a bug of its own](../../open/heavy-exporters-lock-out-light-ones.md).

- A span takes 16 bytes in the log, where an event took 4, and 16 more bytes between nodes.
- A full table's checkpoint is 7 MB, as before, but it is reached far sooner. It took 3 to 11 ms to make. On three real nodes with 486,000 spans in one group, results came within a second of their window's end, also while each node was killed in turn.
- Looking a span up and adding it took 3 µs of the group's thread. The node that reads the export computes one SHA-256 for each span.
- An export without sources becomes up to 256 batches for each region, where it was one.
- With windows under 10 s, a span is remembered up to 10 s longer.
- A group compares 72 bits of a fingerprint, not 80. A new span is mistaken for a retry with a chance of 2^-52, or once in over 4,000 years with all 16 tables full.
- Log entries, checkpoints and three messages between nodes have changed.

## Test

`TracesTest.aSpanCountsOnceThoughItsExportIsCutUpAndSentAgain` and `aSpanCountsOnceHoweverItIsRegrouped`. `ExportScenariosTest.spansThatAreRegroupedThroughRandomFaultsAreSavedOnce` follows each span through the simulation's faults,
and `OpenTelemetryIT.spansThatAreCutUpAndRegroupedCountOnce` through kills of real nodes. No Collector was run.

## Review

Someone who did not write the fix filled all 16 tables on three real nodes that shared three cores, with 11 million spans. Every result was complete. They came 0.6 s after their window's end with full tables, 5 s at most during the flood, and about 3 s when a node was killed just before it.
By reading, no way was found to count a span with an id twice across rounds, takeovers, checkpoints or the end of the six minutes. Three new faults were found, and mended wholly or in part:
[a stalled seal](spans-dated-ahead-stall-a-seal.md), [light sources that were locked out](../../open/heavy-exporters-lock-out-light-ones.md) and [a missing alert](../results/no-alert-before-spans-are-refused.md).

The capacity was not raised. On three nodes with 2 GB a group has 77 MB for everything, of which this table and the sessions have 21 MB and the reference load needs 30 to 53 MB.
More memory could therefore give back a factor of two or three out of 500, and each takeover would have that much more to read. Only the index over the log, above, could give back much.

A further reader judged the change to the two older tests of `ExportScenariosTest`. They are as strict as before: the seeds, the faults, the times and the draws are the same, and the model now follows each span where it followed each batch.
The old form was not wrong for the old code, but it cannot stay, since it sent batches that had a fingerprint for a name and none for their spans. With the look-up of saved spans made to find nothing, all 101 cases fail, and those that were read complain of a span that is saved twice.
