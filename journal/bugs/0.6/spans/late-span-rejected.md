# A span that came over six minutes late was rejected

Status: fixed in 0.6. The span index keeps old runs in spare memory until `retention`, so a late span of a named source counts.

## How it showed

A new span was rejected as `too_old` if its source had saved a later one over six minutes before. Its exporter does not send it again. This was [filed as unavoidable](../../terms/late-new-data-refused.md), since only endless memory could tell it from a retry.

## Cause

That argument holds only for spans whose fingerprints are gone. The log keeps them for `retention`, an hour by default. What was forgotten after six minutes was the index: 87 bytes for each source and window.

## Fix

Runs that are older than six minutes may take an eighth of a group's memory for sessions, while all of it is under 40% full. The oldest go first. They do not keep the log from being trimmed.

A search used to read all entries between a batch's earliest and latest span. One late span beside new ones would now have read an hour of the log, so it reads only the runs that cover some span's time.

## Cost

By calculation, on a heap of 2 GB a group keeps about 13,000 old runs, which add up to 330 KB to its checkpoint. With windows of 10 s that is an hour for 40 sources in each group, or four more minutes for 550. This was not measured.

## What cannot be fixed

Once a fingerprint is gone, a new span of that time and a retry are the same to Magpie. To count it would break the promise about retries, so it is rejected and its sender is told. More memory or a longer `retention` moves that limit, and no finite amount removes it.

## Tests

`TracesTest.aLateSpanCountsAndALateRetryIsKnownWhileTheLogHasTheirTime` was an expected failure. `aSpanThatCannotBeToldFromAForgottenRetryIsRejected` tests the limit, and `ExportScenariosTest.aSpanThatComesHalfAnHourLateCountsBesideARetryOfThatAge` goes through a crash of all nodes.
