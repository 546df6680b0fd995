# Python's SDK dropped every export that got 429

Status: fixed. Found by an outside test with OpenTelemetry's SDK for Python 1.40.0.

## How it showed

Of a burst of 1,536 spans over a token's rate, 1,024 counted. The guide said that the rest would be sent again.

## Cause

OTLP lets a server throttle with 429 or 503. That SDK's HTTP exporter retries only 408 and 5xx.

## Fix

`Traces.forExporter` turns 429 into 503, and keeps `Retry-After`. Every answer on `/v1/traces` passes it, also those that the port gives before it reads the body. gRPC already did the like.
Telling Python's users to choose gRPC was weighed, but Node's gRPC exporter does not retry at all, so no one setup would have been right.

## Cost

A sender can tell an overload from an outage only by the message, and a load balancer that counts 5xx may eject an overloaded node. The metrics still count 429.

## Test

`TracesTest.oneUnknownOutcomeMakesTheExporterRetry` now demands 503 for both, and failed before.
