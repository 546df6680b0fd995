# Which spans count, and how a loss is seen

Status: in force. The outermost server span of a process. A fault stays in its span, and is counted by its reason.

## The problem

People who tried OpenTelemetry as users found four faults, none of which broke a bound.

- 600 of 600 spans without a region vanished. The answer said so, but the Node SDK prints nothing at its default level, and the server kept no trace.
- A request with two server spans in one process showed as `2..2 certain`.
- One client span with a start above 2^63 got its whole JSON export a 400, which no exporter retries.
- An export with `snake_case` keys got `{}`, and counted nothing.

## Faults stay in their span

The JSON decoder threw at the first value of a wrong type. It now skips the value and leaves a fault, and the reader gives that to the attribute, span or resource that it is in.
Only a fault outside those refuses the export, since nobody can tell how many spans it hides. What protobuf's own JSON printers write is simply read: refusing it would help nobody.

Every span of an export that succeeds now ends in one of three counters. Failed exports are not counted, since they come again.
An alert on every ignored span would always fire, because most requests bring client spans. So `not_server` alerts only while nothing is saved.

## Nested server spans

| Option | Verdict |
|---|---|
| Count only spans without a parent | Loses every request whose caller sends `traceparent`. |
| Ignore each server span whose flags say that its parent is local | The first plan. But a handler sets `merchant.id` on the current span, which is the inner one. The outer would be rejected and the inner ignored, where 0.3.0 counted that request once. It also loses a server span under an internal one. |
| Give both spans one fingerprint, made of the outer's id | The inner ends first, so its latency would win. It fails with a span in between, and changes the fingerprints that 0.3.0 saved. |
| Walk up the parents in the export, lend attributes outwards, and trust the flags where the chain breaks | Built first. It lost requests, as measured below. |
| **The same, but count a span whose chain breaks** | Chosen. |

A broken chain is a guess. The parent may be a server span in the next export, or an internal span that never ends. Counting would double every request of a processor that exports spans one by one, and ignoring loses every request in the second case.
Ignoring was chosen at first, because the first case seemed the usual one, and it was reported to the sender, in the log and by an alert.

If an export ends between the two spans and only the inner has the merchant, the request was then lost, and showed as `no_merchant`. Holding spans back until their parents come would need state that all nodes share.

A later check measured the guess with the Java SDK 1.68, at 200 requests a second and an export each second. Of 2,000 requests, 37 counted under a connection's internal span.
Under an internal span that ended 10 ms later 1,969 did, and as many where only the inner of two server spans had the merchant. 0.3.0 has no such rule, so these were new losses, in results that said `certain`.

The first answer was a reason of its own, `parent_missing`, since as `nested` a loss looked like a harmless duplicate. But a warning is no fix, and the guess was dropped: a span is now left out only beside the server span that stands for it.
What remains is an error that 0.3.0 had too. A request counts twice if its two spans come apart and both have a merchant. `TracesTest.nestedServerSpansInSeparateExportsCountOnce` is marked as expected to fail.

## Tests

`ExportTest` has the kinds of odd, nested and sampled spans, `TracesTest` the metrics, and `monitoring/alerts_test.yml` the alerts.

## Later

Groups now [pair nested spans that come apart](../../bugs/0.4/spans/nested-spans-apart.md).

A rate of sampling was seen only as an integer on the span. It is now read as any number or numeric string, on the span, its scope or its resource, and so are `sampleRate` and Jaeger's `sampler.param`.

`instrumentationLibrarySpans` got a warning only if the whole export had no span, so beside a newer SDK's spans they vanished. They are now read. Each resource or scope that has no spans but an unknown field gets the warning by itself.
