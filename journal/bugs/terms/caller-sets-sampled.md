# One caller's `tracestate` took `certain` from the whole cluster

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6. Since 0.7 it [spares answers about other sources](../../decisions/windows/doubt-by-source.md), where a fourth try at `certain` is told too.

In 0.5.0 it was: open. Found by an outside test with OpenTelemetry's SDK for Python.

## How it showed

A service exported all of its 300 requests. One had come with `tracestate: ot=th:8`. The result had one sampled event, and no merchant was `certain`.

## Cause

`ot=th` was taken as a statement of the exporting process. But a span inherits its parent's trace state, and the sampler `always_on` leaves it as it came.

## Three fixes, all undone

Each missed real sampling, which 0.4.0 had seen.

| The sign was believed | What a check showed |
|---|---|
| Only on a span without a parent | 100 of 1,000 requests were `certain`, under an internal span or behind the operator's own gateway. |
| Also if an export had it on all server spans of a process, in 16 traces | A quiet service's 120 spans for 1,920 requests were `certain`. One health check hid a busy one's sampling too. |
| Unless the node had seen a plain request of that process, and fewer than 16 traces since | A process that follows a sampling gateway for only some requests passed for one that keeps all. And after a node's restart, a caller took `certain` again. |

## Why no fix exists

Let a process get one plain request, and some from a caller that keeps half of its traces. With `always_on` and one such request, which the caller kept, it exports two spans for two requests.
With the SDKs' default sampler, which follows the parent, and a further request that the caller dropped, it exports the same two spans for three requests. No field of an export names the sampler.

So a result is `certain` in both cases or in neither. In the second case that would be false, while in the first its lack is only needless. A true answer comes first, so the sign is always believed, as in 0.4.0.
That also makes the flag independent of the node, its restarts and the cut of exports, and it removed a table of 256 KB and about 100 lines.

## What remains

A caller's `tracestate` counts in `sampled_events`, takes `certain` from its window, and can fire the alert. Counts and bounds stay true. A service avoids it by dropping that header at its edge.

## Test

In `ExportTest`, `samplingIsSeenBesideARequestWithoutItsSign` failed with the third fix. `aTraceStateThatMayBeTheCallersIsNoSignOfSampling`, `norIsItWithoutFlags`, and the same two after a plain request are expected to fail.
