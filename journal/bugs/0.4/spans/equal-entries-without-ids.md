# Equal entries of a trace export counted once if their spans had no ids

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and then shown in a test. An export had two entries with one span each. The spans had no ids, and the same merchant and times. The answer was 200, and only one was saved.

## Cause

This came with [naming each entry by itself](spans-in-other-company.md). The name is a hash of the spans, so the second entry passed for a retry of the first.
That is right for spans with ids. OpenTelemetry demands those, but Magpie takes spans without them, and a hand-written exporter with coarse times can send two equal ones for different requests.

## Fix

Spans whose id is absent or all zeros are joined by source over the whole export, as all spans were before.

## Cost

Such spans are recognised only if all those of their source come again together. Two exports in which they are wholly equal cannot be told from a retry, and count once.

## Test

`TracesTest.equalEntriesWithoutIdsAreNotTakenForRetriesOfEachOther`.

## Review

A second engineer only read this fix: for entries that mix spans with and without ids, for a trace's id without a span's, and for the limit on separate batches. Nothing was found beyond the cost above.

It was read again after each span had got its own fingerprint. A span without an id is now known by its place among its source's, so equal ones in one export still count each.
