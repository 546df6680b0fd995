# Nested server spans in separate exports counted twice

Status: fixed, except where the spans do not say that they are nested. Those cases are proved below.
The pairing by times that is described here lost requests, and [was replaced](../../../superseded/pairing-by-proof.md). What cannot be known is now stated as doubt.

## How it showed

A web server and a framework each make a server span for one request. With both in one export, only the outer counted. If an export ended between them and both had a merchant, the request counted twice, in a result that said `certain`.
[An earlier rule](../../../decisions/spans/spans-that-do-not-count.md) ignored each span with a missing local parent, and lost the requests under a connection's span.

## Fix

The first of the two to reach the group counts, and leaves *marks* in the group's table of fingerprints. The other finds a mark and is ignored as `nested`. The marks lie in the same log entry as the event, so no crash can keep one without the other.
`NestingMarks` decides which marks a span seeks and leaves. `SpanMemory` only looks keys up.

| The span | Leaves | Seeks |
|---|---|---|
| Any | "counted at or above" its id, briefly | "counted below" its id, and the ids within it in its export |
| One whose chain of parents leaves the export, and may be local | "counted below" the missing id | "counted at or above" the missing id |
| The same, if its flags state that it is local | the time of its end | a local root of its trace and process that ended after it began |
| A local root with no server span within it in the export | the time of its end, briefly, in place of its id | an inner span of its trace and process that ended during it |

The times are the last three bytes of a key, so a range in the sorted table finds them. They pair spans whose intermediate spans come in a third export, or were dropped by a Collector's filter.
A span that is paired by time leaves no mark. So if it was paired with a concurrent request of its trace, its true partner still counts, and the total is right.

At first a span also passed for a root if its chain of parents ended within its export. A request that came with its connection's span was then paired with a concurrent one, and lost. Reading found that.

Brief marks last a minute. An inner span that is older than a forgotten root of its source is rejected as `too_old`.

Both spans must reach one group. A span without a source took its `otlp-N` from its fingerprint, and now takes it from its trace. A retry across the upgrade must keep its group,
so the change is a new period in [the schedule of attributes](span-attributes-differ.md).

| Weighed, not built | Why not |
|---|---|
| Hold the inner span until its parent comes | Its export cannot be answered meanwhile, and an SDK sends the next only after that answer. |
| A claim at a group chosen by the trace, before the save | It needs no change of routing. But a claim whose save fails makes the other span be ignored, and the request is lost silently. |
| Remember the parent of every internal span | Exact, but ten times the memory for a framework with ten layers, and of no use behind a filter. |
| Times alone | Concurrent requests of one connection lie within each other, and would be lost. |
| Keep every mark for six minutes | It halves the spans that all users can send, for exports that overtake each other by over a minute. |
| Put the id's hash into the fingerprint's first bytes | No memory, but 16 bits would be left to tell spans with careless ids apart. |

## What cannot be known

- **The outer span's latency.** The inner span is confirmed, and its window may be published, before the outer comes. A published window never changes. So the first one's latency and merchant stand.
- **Two inner spans side by side, both before their outer span.** Until it comes, the exports are byte for byte those of two requests on one connection, which must both count.
- **An SDK that sets no flags, with an intermediate span in neither export.** The inner span's parent is then just an unknown id, as is that of a second call by the same caller, which must count.
- **Spans further apart than the memory:** six minutes, or one without flags and source. A request's root looks the same whether or not a forgotten inner span was counted, so only unbounded memory could tell.
- **No source, resources that differ, and no flags.** A proxy that makes no client span passes its own span's id on. Its export and that of the service behind it are then byte for byte these two, and each service's span must count.
- **No source, resources that differ, and an intermediate span in neither export.** They are byte for byte the root of one process, and a request that a second process serves under a connection's span, in the same trace.
  The intermediate span may come later or never. If it came earlier, a table of all internal spans could tell, which is weighed above.

Spans with different sources are of different processes, by the definition of `service.instance.id`.

## The second fix

The first fix left two cases that could be known.

**Resources that differ.** Every key held the process, which without a source is a hash of the resource. But where the flags state that a parent is local, its id alone proves the nesting. Those keys now leave the resource out.
An outer span cannot tell what its inner one will state, so it seeks and leaves both forms. A root without a source also leaves its own id and those of its internal spans, since the keys by time still need equal resources.
Dropping the process from all keys was weighed. It loses a request in each of the last two cases above, and `aCallBetweenTwoProcessesWithoutASourceIsNotTakenForNesting` guards against it.

**Different merchants in different groups.** Where a row of shards lies in several groups, each source now has an *arbiter*, a group of its row that its name picks. It judges each batch before any span is saved, and logs each winner's marks together with the winner's whole event.
A span that finds a mark is replaced by that event, and its export saves that. So the winner's group sees a retry if the first save worked, and a first try if it failed. That removes the objection to a claim in the table above: no span is ignored in favour of one that is lost.

| Weighed, not built | Why not |
|---|---|
| The arbiter keeps only the merchant, and the spans meet in that merchant's group | Two groups would judge each pair, and may see concurrent requests in different orders. |
| One merchant for each trace | Two requests of one trace may well have different merchants. |
| Claim, save, then confirm the claim | Three appends, and an unconfirmed claim holds up the other span's whole export. |
| The row's first group as the arbiter | With a `spread` of 1, one group would bear all spans. |

The default layout has no arbiter and pays nothing. Another layout pays one more append for each batch, and about 250 bytes of heap for each mark, by arithmetic. A source's exports there also need its arbiter to be up.
`NestedSpanScenariosTest` sends such pairs through random faults, and drops a winner between its claim and its save.
Those faults found a loss in the first version. A winner's retry could find a mark that led to itself, and be noted as ignored. If the arbiter was also its own group, that note passed for its save.
The note now has a key of its own, and `aWinnerIsSavedByItsRetryWhenBothSavesHaveFailed` has the case.

**Times in the wrong order.** Reading found a third fault. The table sorts keys by signed bytes, and the time in a key was unsigned. So a search by time missed its partner, or found a stranger, whenever a byte of the time passed 127.
The tests had all used one instant. The top bit of each byte is now flipped, and `timesPairThemAtAnyTimeOfDay` and `aRequestOfAConnectionIsNotPairedWithOneThatEndedBeforeIt` failed before.

## Cost

These limits now hold only for long traces without a source. Other spans are found in the log, [by source](../../../decisions/spans/span-index.md) or [by trace](../../../decisions/spans/trace-index.md), with all their marks, for six minutes.

By arithmetic, a brief mark lasts 8 seals where a span lasts 38, so a group takes 1,400 spans a second where it took 1,700.
Without flags a span leaves two brief marks (1,200). One under a connection's span also leaves a lasting one (770), and one with a missing parent of its own leaves two (520). A table of 20 MiB, a little less than a node's, did fill at 1,400 and at 1,200, and refused 1%. A span takes 32 bytes in the log in place of 16, and 80 or more between nodes.

## Test

`NestingMarksTest` sends each set of exports in every order, and then again. `TracesTest.nestedServerSpansInSeparateExportsCountOnce` was expected to fail and asked for the outer span. It now asks for the inner.
`OpenTelemetryIT` ends an export of the Java SDK between the two spans.
