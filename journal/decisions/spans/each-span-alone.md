# Each server span is judged alone

Status: in force. One event is one server span that names a merchant, judged by that span alone, and nested spans are no longer paired. [A source that nests without flags is remembered](sources-that-nest.md).

## The problem

0.4 and 0.5 tried to count a request once even if two libraries made a server span for it. [The pairing](../../superseded/pairing-by-proof.md) joined spans by their ids across exports, held inner spans until their window closed, lent names from one span to another, and had an arbiter for layouts that split a source.
Each fix left cases that were wrong, and 0.5.0 shipped with nine expected failures about pairing. An outside review of 0.5.0 then showed that the answer depended on how exports were cut and ordered.
It sent 20 requests to real nodes, in four orders for each row (early measurements):

| The merchant is on | 0.5.0 | Each span alone, alike in every order |
|---|---|---|
| The outer span | 20 | 20 |
| The resource | 20, latency by order | 20 |
| The inner span | 20, latency by order | 20, all doubtful |
| Requests under a connection | 20, of 7 ms or 60 s by order | 20 of 7 ms, all doubtful |
| Both spans | 20, latency by order | 40, of which 20 doubtful |
| The inner span and the resource | 20, merchant by order | 20 for the resource's, and 20 doubtful |

## The rule

- A server span that names a merchant is one event.
- If its `flags` state a local parent, it takes no merchant from its resource, and is doubtful.
- Without `flags`, it is doubtful if its export shows a server span of its source above it. This never changes whether it counts.

Each doubtful span raises `magpie_doubtful_spans_total`, and `MagpieNestedSpans` fires.

## Options

| Option | For | Against |
|---|---|---|
| Mend the pairing | `count` is right if both spans name a merchant. | A closed window cannot change, so the order always matters. Its code is that of 0.5.0. |
| Drop every span with a local parent | Never counts twice. | Loses all requests of a program that sets the merchant on the inner span, or serves under a connection's span. |
| Drop an inner span without `flags` if its export shows the outer one | The right count in most exports. | The count again depends on the cut, and a regrouped retry of the dropped span would count. |
| Judge alone, and mark the doubt (chosen) | No state, and true bounds. | The last two rows above have a doubled `count`. Nested spans without `flags` that never share an export count twice with no sign. |

The last case could be found with an index of all traces, which 0.5.0 had. It limited such SDKs to 300,000 spans a second, and made honest requests doubtful. An SDK that batches nearly always puts some pair into one export, and then the alert fires.

## What remains for 0.5

A node of 0.5.0 may read an export or own its group until the upgrade is finalized, and its entries stay in the log after that. Five classes serve only this.

| Class | Why it is needed |
|---|---|
| `PairingMarks` | 0.5.0 logged no fingerprint for an inner span, only a hash of its id. So each span carries that hash to its group. In format 10 the marks are logged too, or an owner of 0.5.0 would count the retry of an inner span that this release had ignored. |
| `PairedSpans` | Takes a span that 0.5.0 saved as part of a pair for a retry. Makes an outer span doubtful if 0.5.0 has counted its inner one. |
| `HeldSpans` | Counts the spans that 0.5.0 held with a receipt. |
| `Winners`, `Arbitrate` | Where a source's shards lie in several groups, only the arbiter knows which event 0.5.0 chose. In format 10 it logs each further span as its own winner, at 0.5.0's limit of 160 spans a second for each group. In format 11 it only answers. |

The index of traces is gone, so the entries of 0.5.0 are found by time: all whose spans end after a span's start, the nearest first. At most 1,024 entries are read, or 32 for a span without a source. If more could hold its partner, the span is doubtful.
So is one within an outer span that had over 1,024 spans below it, since 0.5.0 marked no more. [At first such retries counted twice with no sign](../../bugs/0.6/spans/upgrade-retry-counts-twice.md).
An owner of 0.5.0 that loads our checkpoint finds no such index either. It then reads by time, as it did for the entries of 0.4, and may doubt spans without `flags` that began before the takeover.

`TraceIndex` stays. It recognises the retries of spans without a source, and does not pair.

## Wrong guesses

- The review's patch sent no marks at all. Reading the log's records showed that a retry of a paired export would then count its inner span again.
- The first plan let a new arbiter return each batch unchanged. But if 0.5.0 had chosen the inner span, a retry of the outer one goes to another group, and both would count without doubt.
- The first build's arbiter logged nothing in format 10. `SpanUpgradeIT` then counted 6 of 464 requests twice, since an arbiter of 0.5.0 that took over knew nothing of them.
- The next build lost the alias by which 0.5.0 names the inner span of a nameless outer one, and the same test counted 4 requests twice.

## Tests

`NestedSpansTest`, `ExportTest` and `RequestTreesTest` send the old scenarios in every order and company. `SpansOfRelease05Test` continues a log and a checkpoint that 0.5.0 wrote.
`SpanUpgradeIT` moves three real nodes between the releases and finalizes, and retries every export, whole and cut up, through every node at each step.

The rates in the reference were not measured again.
