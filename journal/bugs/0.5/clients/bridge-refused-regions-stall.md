# Records with many refused regions stalled the bridge

Status: fixed. Found by an outside test of the clients and connectors.

## How it showed

The regions were fixed. One partition got 500 records a second for a minute, and one in five named one of 1,000 unlisted regions.
A minute after the last record, 793 and 352 of the 24,000 good ones counted, in two runs. Over 90% of those were redated.

## Cause

A refusal named only the first refused region. For each one the bridge sent the whole batch, withdrew it and committed a new plan.

## Fix

A refusal lists all regions that would be refused alone, as it does [for the clients](refused-regions-starve-client.md). Over HTTP they are in `barred_regions`, and the bridge sets them all aside in one round.
The list ends at 56 KB. A bridge of 0.4.0 reads 64 KiB of a problem, and would take a longer one for no answer and try for ever.

Asking for the cluster's list was not built, since a token that may only send cannot. Nor does the bridge remember refused regions: it would set records aside after their region was allowed.

## Cost

Each batch with a refused region is still sent twice and withdrawn once. A node of 0.4.0 lists nothing, so the old pace holds there.
While the list still has room, but not for all of a batch's new regions, none is barred, and each surplus region costs a round. That comes from reading, and was not tried.

## Test

`DeliveryTest.manyRefusedRegionsDoNotCostAPlanEach`, which without the fix had saved nothing after 50 plans, and `ProblemsTest`. In the first case, run again, all 24,000 good records counted, and none was redated.
