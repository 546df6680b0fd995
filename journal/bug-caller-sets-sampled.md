# One caller's `tracestate` took `certain` from the whole cluster

Status: partly fixed. Found by an outside test with OpenTelemetry's SDK for Python.

## How it showed

A service exported all of its 300 requests. One had come with `tracestate: ot=th:8`. The result had one sampled event, and no merchant was `certain`.

## Cause

`ot=th` was taken as a statement of the exporting process. But a span inherits its parent's trace state, and the sampler `always_on` leaves it as it came.

## Fix

At first the trace state was believed only on a span without a parent. A check of that fix showed 100 of 1,000 requests as `certain`, under an internal span or behind the operator's own gateway.

The second fix believed it if the export had the trace's first span with that sign, or if a process had it on all its server spans of the export, in at least 16 traces. That missed a quiet service's sampling for good.

One small export cannot tell the two apart, but a process that keeps everything also has requests that their callers did not sample. So the burden is reversed (`TraceStates`): the sign is believed,
unless this node has seen a server span of that process without it, and fewer than 16 traces since. That span must have a merchant, since an outside test hid a sampler behind one health check. On a trace's first span it is always believed. Attributes are never inherited, and count as before.

| Weighed, not built | Why not |
|---|---|
| Believe it if the parent is local | An inner span inherits the caller's state through its outer span. |
| Believe it if all spans of an export have it, however few | A quiet service's export may hold only that caller's request. |
| Count traces across exports, and believe the sixteenth | Each node would miss the first fifteen. |

## Cost

A caller still marks a window if its requests are the first that a node sees of a process, or 16 in a row. A node's table of 256 KB forgets a process when another takes its slot, with the same effect.

## What remains

A process whose requests come with and without the sign is taken for one that keeps all. If it follows a sampling gateway for some, it sends the very bytes of the first case above.
So either a caller can take `certain`, or this is missed. `samplingIsSeenBesideARequestWithoutItsSign` is expected to fail.

## Test

`ExportTest.aTraceStateThatMayBeTheCallersIsNoSignOfSampling` failed before. `aSpanIsSampledIfItStatesAProbabilityBelowOne` still shows a service's own sampling.
The two tests `aTraceStateIsBelievedIf…` failed after the first fix.
`aTraceStateInSmallExportsIsBelievedUnlessTheProcessLatelyLackedIt` and `aHealthCheckWithoutAMerchantDoesNotHideSampling` failed after the second. Since then the first test is expected to fail, as its exports are also those of a sampler. We kept the fix, because a false `certain` is worse than a lost one. `aCallersTraceStateIsNoSignOfSamplingAfterAPlainRequest` shows what still holds.
