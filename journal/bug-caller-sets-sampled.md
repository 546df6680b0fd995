# One caller's `tracestate` took `certain` from the whole cluster

Status: fixed. Found by an outside test with OpenTelemetry's SDK for Python.

## How it showed

A service exported all of its 300 requests. One had come with `tracestate: ot=th:8`. The result had one sampled event, and no merchant was `certain`.

## Cause

`ot=th` was taken as a statement of the exporting process. But a span inherits its parent's trace state, and the sampler `always_on` leaves it as it came.

## Fix

At first the trace state was believed only on a span without a parent. A check of that fix showed 100 of 1,000 requests as `certain`, under an internal span or behind the operator's own gateway.

It is now believed if the export has the trace's first span with that sign. It is also believed if a process has it on all its server spans of the export, in at least 16 traces. One that keeps everything would also have requests that their callers did not sample.
Attributes are never inherited, and count as before.

| Weighed, not built | Why not |
|---|---|
| Believe it if the parent is local | An inner span inherits the caller's state through its outer span. |
| Believe it if all spans of an export have it, however few | A quiet service's export may hold only that caller's request. |

## Cost

Sampling by trace state alone goes unnoticed if all traces begin elsewhere, and no export has 16 of them. And a caller can still mark a window, if it makes all the requests of such an export. In both cases the export's bytes could be either.

## Test

`ExportTest.aTraceStateThatMayBeTheCallersIsNoSignOfSampling` failed before. `aSpanIsSampledIfItStatesAProbabilityBelowOne` still shows a service's own sampling.
The two tests `aTraceStateIsBelievedIf…` failed after the first fix.
