# One caller's `tracestate` took `certain` from the whole cluster

Status: fixed. Found by an outside test with OpenTelemetry's SDK for Python.

## How it showed

A service exported all of its 300 requests. One had come with `tracestate: ot=th:8`. The result had one sampled event, and no merchant was `certain`.

## Cause

`ot=th` was taken as a statement of the exporting process. But a span inherits its parent's trace state, and the sampler `always_on` leaves it as it came.

## Fix

The trace state is believed only on a span without a parent. Attributes are never inherited, and count as before.

| Weighed, not built | Why not |
|---|---|
| Believe it if the parent is local | An inner span inherits the caller's state through its outer span. |
| Believe it if all spans of an export have it | A quiet service's export may hold only that caller's request. |

## Cost

A service that samples by trace state alone goes unnoticed if *all* of its requests come with a parent. Its spans are then byte for byte those of a service that keeps everything behind callers who sample.

## Test

`ExportTest.aTraceStateThatMayBeTheCallersIsNoSignOfSampling` failed before. `aSpanIsSampledIfItStatesAProbabilityBelowOne` still shows a service's own sampling.
