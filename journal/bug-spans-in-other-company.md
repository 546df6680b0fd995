# Spans that come again in other company count again

Status: partly fixed.

## How it showed

The documents admitted it, and the test below showed it. An SDK sends an export to a Collector, misses the answer and sends it again. The Collector joins each copy to other exports, and Magpie counted both.

## Cause

All spans of one source in an export were saved as one batch, named by a hash of them all. With other spans of that source beside them, the same spans got another name.

## Fix

An export is a list of entries, each a resource with its spans. An SDK sends one entry, and a Collector that joins exports appends their entries unchanged. So each entry now makes batches of its own, and has the same name in any company.
That is from the Collector's documented design; no Collector was run. After 4,096 batches an export's remaining entries are joined by source as before, which bounds its memory.

What remains is an entry that is cut up or regrouped differently in the two tries. Any subset of its spans may then come again, so a group would have to answer for each single span whether it has saved it.
No hash of a whole batch can do that. These ways were weighed on paper, and none was built:

| Way | Why not |
|---|---|
| Remember each span for six minutes | At 3 million spans a second, each of 16 groups has 68 million spans in that time. At the 10 bytes that keep a false match unlikely, that is 680 MB in each group's heap and in each checkpoint, where a group has 21 MB. |
| The same within the present memory, with 429 beyond it | A group could take 2,000 spans a second, not a million. Nearly all of the design load would be refused and then dropped by the exporters, which loses far more than the bug adds. |
| A Bloom filter of that size | It has under three bits for each span, so about a third of all new spans would be taken for retries and lost. |
| Cut batches where the spans' own hashes say | It finds the runs that both tries share, but the spans at each cut still count twice, and regrouping leaves no runs. |
| Look for the span in the log | The log would need every span's id, which is larger than the event, and an index over it on disk. That could work, and is the way to go on. |

## Cost

Each entry takes a place among the 750,000 exports that a group remembers, where each source of an export took one before. A pipeline that makes an entry for each trace reaches that limit, and gets 429, at about 1,900 entries a second in a group.

## Test

`TracesTest.anSdksExportCountsOnceInWhateverCompanyACollectorSendsIt`. What remains is shown by `TracesTest.aSpanCountsOnceThoughItsExportIsCutUpAndSentAgain`, which is expected to fail.

## Review

Someone who did not write the fix found two faults that it had brought in: [equal entries without ids counted once](bug-equal-entries-without-ids.md), and [many small entries could overfill a round](bug-large-export-never-saved.md). Both are fixed. No Collector was run.
