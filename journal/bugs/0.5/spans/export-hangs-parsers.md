# Two small exports occupied a node's parsers for minutes

Status: fixed. Found by an outside test of the guards against bad input.

## How it showed

An export of 21 KB, gzipped, had 90,000 server spans and a resource whose merchant was 8 MiB long. Two of them kept both parsing threads of a node busy for minutes.
No token's exports or gzipped batches were served, and none got the refusal that is promised after five seconds. A parent id of 8 MiB did the same.

## Cause

- `Names.check` walked a whole name before it looked at its length, and a resource's name is checked for each span.
- An ancestor's parent id was hashed for each span below it, and ids had no bound.
- A waiting body's patience was checked only when a thread became free.

## Fix

The check of a name stops at its 129th byte. An id over 64 bytes is replaced by its SHA-256 as it is read. A timer refuses a waiting body, and takes it out of the queue.

| Weighed, not built | Why not |
|---|---|
| Reject spans with long ids | An id only tells spans apart, and its hash does that without a loss. |
| A deadline for each parse | It would hide the next such mistake, and refuse good exports on a busy machine. |

The other values that many spans share were checked by reading: the source, the resource's hash and its sampling rate are each computed once.

## Cost

One timer for each body that goes to these threads. A span with an id over 64 bytes, which OTLP forbids, is not known again if its retry crosses the upgrade.

## Test

`ExportFuzzer` builds 40,000 spans in one of six shapes of parents, makes one of eight values huge, and caps the processor's time at 9 s. `ExportTest.noShapeOfParentsAndNoHugeValueTakesLong` runs 19 of its inputs.
The first took 122 s before the fix. All 19 now take about 7 s together. `ParsersTest.aBodyThatWaitsIsRefusedOnTimeThoughNoThreadIsFree` got no answer in 20 s before.
