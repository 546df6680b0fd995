# `magpie verify` called a true result false after spans were retried in other company

Status: fixed.

## How it showed

Found by a tester of the clients. Two spans were exported, and then again together with a third, within one window. The result was right, but `verify` said that a group held a batch twice, and exited with 1 (P88).

## Cause

A batch of spans is named after its first span, and what is new of a retry is saved under that name. Since [each span is known by itself](spans-in-other-company.md), the name identifies nothing, but `verify` still demanded that it be unique.

## Fix

`verify` demands unique names only of the batches of sessions. To compare the events as well would not do, since different spans can make equal events.

## Cost

`verify` cannot tell that a span was saved twice, because a replay does not carry the fingerprints. Since spans are known one by one, the names would have shown only some such faults. The simulation and `OpenTelemetryIT` check this against what was sent.

## Test

`GroupReplayTest.batchesOfSpansMayShareAName` failed before the fix. The tester's case now passes.

## Review

A tester who did not write the fix ran `verify` after a run on real nodes with faults, in which 15,000 spans were sent and regrouped in retries. It passed all 188 windows, and a separate check found no event twice.
