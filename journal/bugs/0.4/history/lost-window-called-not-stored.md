# A rollup calls a lost window `not_stored`

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. After two disks were lost and given up, rollups were rightly `partial` and named the lost windows. But they gave the reason `not_stored`, which means that the window has a result (P48).

## Cause

`Archive` treats a lost entry like a summary that was never stored. A gap in a stored block lists shards, and has no other reason.

## Fix

A gap in a range's summary now says whether its windows are lost, and rollups, series and merchants' histories give such windows the new reason `lost`. It stands for a lost result and for a lost summary alike, since both leave the range without the window's figures.
The mark is stored with each block, so an answer does not depend on whether its blocks are stored or folded anew. A block that was stored before the loss keeps what it had: the figures of a window, or the fact that no summary was stored for it.

## Cost

`missing[].reason` has a new value. A stored gap has a third kind, which earlier builds would refuse as damaged.

## Test

`GivenUpScenariosTest.aRollupDoesNotSayThatALostWindowHasAResult` failed before the fix, and now demands the new reason. `RangeSummaryTest.lostWindowsStayApartFromThoseThatHadNoSummary` covers the stored form.
On three real nodes that were restored from backups of different times, of which two were then given up, the rollup and the series called just those 24 windows `lost` whose results answered 410.

## Review

A tester who did not write the fix gave up all three members of closed segments on seven real nodes. A rollup called the windows `lost` while the first of them answered 410. The changed test is stricter than before.

Two of the members then returned with their disks, and the results came back. But a node that had been asked meanwhile went on calling those windows `lost`, while another gave their figures (P48, P49), in both of two runs.
Before the fix that was so only for the very question that had been asked. The fix widened it to other questions, because the node then also cached the summary that stands for a lost window.
