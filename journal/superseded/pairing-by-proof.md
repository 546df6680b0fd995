# Dropping a span only on proof

Status: superseded. Only if ids and times both say so. Any other counts, with a doubt that the bounds allow for. Overturns the pairing by time. [Each span is now judged alone](../decisions/spans/each-span-alone.md).

## The problem

A web server and a framework may each make a server span for one request, and an export may end between the two. 0.4 [paired them by ids, and else by times](../bugs/0.4/spans/nested-spans-apart.md).
Outside tests showed both directions of error, with default settings and no fault. Real requests were dropped as `nested` ([the losses](../bugs/0.5/spans/spans-dropped-by-time.md)), and other pairs counted twice in results that said `certain` ([the doubles](../bugs/0.5/spans/spans-doubled-without-doubt.md)).

`RequestTreesTest` was written first. It grows the spans of known requests, with and without `flags` and a source, under wrong and stepped clocks. It cuts, orders and retries them at random over five minutes, with a takeover in each. On 0.4.0, of 400 seeds for each shape:

| Shape | A request is lost | Counted twice | A retry counts |
|---|--:|--:|--:|
| Nested | 0 | 105 | 9 |
| Inner spans side by side | 0 | 330 | 48 |
| Fanned out | 54 | 204 | 24 |
| Calling its own process | 79 | 98 | 7 |
| Under a connection's span | 0 | 349 | 34 |
| After an ended parent | 311 | 214 | 94 |

Now none is lost, no retry counts, and each second count is flagged, also with 6,000 seeds for each shape.

## The rule

1. A span is left out only if it is a retry, or ids join it to a span of its process whose request counts, and one lies within the other (`SpanTimes`).
2. Any other usable server span counts. It is a *root* if its export shows that no server span is above it, and *loose* otherwise.
3. A loose span is doubtful unless it is the first server span of its trace and source.
4. A root is doubtful if that first span was loose, and no root has been joined to it. If that span is still held, [it takes the doubt instead](../bugs/0.5/spans/doubt-on-wrong-span.md).
5. A span is also doubtful if it began before the end of spans that are forgotten, lost or too costly to read. For a root, only loose ones matter.

**Why no request has two events without doubt.** A request has at most one root. A trace has at most one loose span without doubt, and it came before any root. So the two would be that span and a later root.
That root is free of doubt only once a root has been joined to the loose span, and the joined one was left out.

No time enters rules 3 and 4, so no step of a clock can hide a doubt. One case escapes: two inner spans of one request, of which the second begins after the first has ended, and comes over six minutes after it. Only unbounded memory, or doubt of every loose span, would cover it.

## How it is built

- `Nesting` visits each span of an export once, across all its resources, and cuts circles. It has no limit of depth or width.
- A logged span has its trace's hash and its times (`Lineage`), beside the marks by id that 0.4 had.
- An internal span whose server span is not in its export is logged as a *link* from its id to its missing ancestor. Without links, an SDK that exports each span by itself would double every nested request.
- All marks now stay in the log, also without a source, and for an arbiter. One index leads from a trace to its entries, in place of three indexes and two tables of marks.
- `Pairing` follows ids and links through what was read, with a bound on its steps. A trace in over 32 entries gets only its latest 16 read, and those near the batch's time. Whatever it misses becomes doubt.
- The doubt is a flag on the event, so the log decides every answer. `Doubts` counts it by region, and for the 128 largest by merchant and by source.
- A lower bound falls by its name's doubts. With d of n events in doubt, a percentile lies between the ranks ⌈q(n−d)⌉ and that plus d.

## Which pairs became doubtful, and why their bytes could be two requests

| One request | Two requests with the same bytes |
|---|---|
| A root, and an inner span whose parent was filtered out or is still to come | A request under an open connection's span, while another of its trace is served |
| Two inner spans side by side, before their outer span | Two messages on one connection |
| An inner span that begins after its parent's end, since the clock was set forward | A message after a WebSocket's upgrade request |
| An inner span that begins before its parent, since the clock was set back | That message, after the same step |
| An inner span that outlasts its parent by over 100 ms, since the caller hung up | A stream that began during the upgrade request |
| Without `flags`: two inner spans whose parents are missing | Two calls by one caller |

The table also reads from right to left: those pairs of requests were `certain` in 0.4, and now have a doubt. That is the dearest cost. Under a connection's span, `count` is right, but `lower` is about one for each connection.

## Weighed

| Option | Why not |
|---|---|
| Let each mark by time pair once | The total is right only if every loose span has a root to come. Under a connection's span none has, so a request is still lost. |
| Count the innermost spans | No order would matter. But a request with two inner spans would count twice, also within one export. |
| Doubt only if one span lies within the other | Connections without concurrent requests would stay exact. But inner spans side by side, and stepped clocks, would count twice without a sign. |
| One total of doubts | One service with WebSockets would bring every merchant's `lower` to zero. |
| Index every id | Eleven keys for a request with ten internal spans, where one will do. |
| Read all of a trace's entries | With one trace for a server's lifetime, each export would read six minutes of log. |
| A new form of records, from format 10 on | The old pairing would have had to stay until then. |

## Beside 0.4.0

The keys by id are unchanged. The new records have a use that 0.4.0 passes over, and a link's keys are inverted, or 0.4.0 would drop a span for them. In format 9 the flag of doubt is that of a sampled span, the only one that 0.4.0 knows to clear `certain`.

Three nodes went from 0.4.0 to this build, back, and forth again, with 16 kinds of pair cut across each change. No request was lost.

| Across the change | To this build | Back |
|---|---|---|
| Ids connect, with a source | once | once |
| Ids connect, without a source | twice, flagged, since 0.4.0 kept no times | once |
| A span between is missing, with a source and `flags` | twice, flagged | **twice** |
| The same without either | **twice** | **twice** |

With one node of 0.4.0 beside two of this build, the same pairs were sent through each kind of node. All 48 whose ids connect counted once. Of the 16 others, 8 counted twice unflagged, each with a span that went through 0.4.0.

## Measured

Node's SDK 2.12 with Fastify 5 and `@fastify/otel` 0.19, four services at once, with exports of 512 and of 101 spans. Each ran once.

| Shape | Requests | 0.4.0 | Now | `lower` now |
|---|--:|--:|--:|--:|
| Nested, a trace each | 5,000 | 5,000; 5,000 | 5,000; 5,000 | 5,000; 5,000 |
| Twenty calls a trace, half nested | 5,000 | 4,979; 4,939 | 5,001; 5,000 | 4,995; 4,975 |
| Calls itself under a connection's span | 400 | 400; 400 | 400; 400 | 200; 198 |
| After an ended parent | 301 | 1; 1 | 301; 301 | 1; 1 |

The 5,001 was unexpected, and its spans were not kept. Fourteen such services on four cores then made 4 of 35,000 inner spans that began 4 to 11 ms *after* their parent's end, presumably from a stall between the SDK's readings of its two clocks. That is the third row of the table above.

The four shapes ran twice more, on three cores, once spans without `flags` were held and the shortcuts had gone. The second run had every count exact.
The first had 5,001 nested requests with a `lower` of 5,000, and one service crashed as it shut its SDK down, with 4,217 counted. The second gave the exporters 25 s to finish, in place of 4 s.

## Cost

- **The code grew by about 450 lines,** though the aim was less. The pairing by time and the guesses about stepped clocks went. Links, times, doubt and the reading of 0.4's records came.
- By arithmetic, a root takes 64 bytes of log in place of 48, each span below it 16 more, and a link 96.
- An arbiter keeps each span's event for six minutes, and so takes about 160 spans a second in place of 350.
- Above about 150,000 spans a second, the index holds less than six minutes. A longer request of a source with loose spans is then doubtful. Neither rate was measured, nor was the million a second measured again.

## What still counts twice without a flag

Each has a test in `NestingMarksTest` that is expected to fail.

- Two inner spans that come over six minutes apart. Once the first is forgotten, the second has the bytes of any new trace's first span. So bounded memory and exact ordinary traffic exclude a fix.
- A pair without the span between, if a node of 0.4.0 reads or judges the second, or has judged a first one without a source. It passes on no trace, so this build could only doubt all spans without `flags` during an upgrade.

A first span that 0.4.0 has logged with its marks may be of any trace. So it now puts those spans of its source in doubt that began before its end, unless both are roots. Before, only one with `flags` did.
`aPairWithoutTheSpanBetweenIsInDoubtThoughTheLastReleaseLoggedOne` and `soIsOneWhoseRootTheLastReleaseLoggedButNoLaterRequest` failed without that. It costs more doubts while both releases run. The table of upgrades above was measured before it.

Two more were [the price of fewer doubts](../bugs/0.6/spans/needless-doubts.md#cost), and are fixed: a service without a source that is renamed between two spans, and a pair beyond the index, beside a fast clock.

## What went wrong on the way

- Links were read only if the log had a server span of the trace. Six seeds had both server spans in one batch, and their link before it.
- Spans without a source now need runs too, and the guide's rate no longer fitted. Their fingerprints now move to the index by trace at a tenth of the budget, and not at a third.
- Each request of a quiet connection read that connection's last entries, only to learn that it was doubtful. Where a batch has many such traces, the index's word is now enough for a doubt.
- A check on the real system then found [needless doubts](../bugs/0.6/spans/needless-doubts.md), and [findings that ignored the doubt or gave it too much weight](../bugs/0.5/results/doubt-and-findings.md). The first entry names two more cases that escape.
- An arbiter forgot its winners at once, so each pair became a doubt. The simulation's check of flags caught it.
