# A few long requests overloaded the search for spans

Status: fixed. Found by an outside test of OpenTelemetry.

400 sources sent 60,000 spans a second to three nodes on four cores, and one request in a hundred lasted five minutes. In 320 s the exporters gave up 1.7 of 19.0 million spans.

## Cause

Each span sought inner spans from its start on, and that time was folded into its batch's earliest. The search for retries then read all of the source's entries since.

## Fix

Retries are sought only by the spans' ends. Partners are [found by their trace](../../../superseded/pairing-by-proof.md), so a request's length costs no read, with or without `flags`.
Where the index lacks more than 16 entries, a long request is doubtful instead, if its source has loose spans. That is the cost.

The same run now had no refusal, and none of 19.2 million spans was given up.

## Test

`NestingMarksTest.longRequestsNeedNoEntryOfTheLog` failed before.
