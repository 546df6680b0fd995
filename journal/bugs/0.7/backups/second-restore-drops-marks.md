# A second restore turned marked windows into complete ones

Status: fixed in 0.7. Marks and lost first windows travel with the backup.

## How it showed

An outside test moved from one cluster to a second and a third. A window with 100 of 1,000 events passed as complete in the third, and its objective was `met`. With damaged results of the shared time, even the second marked nothing.

A tester of the fix found that damaged first windows were served as `expired`, and that the next backup did not name them.

## Cause

The marks lived only in the restore's plan. They were made only from sound results. A plan began with its first piece.

## Fix

The manifest carries the cluster's `Past`. `SharedTime` marks each shared window unless something sound shows that it was empty. A plan has `lost_from`. [The decision](../../../decisions/history/past-travels.md) has more.

## Cost

A backup asks `/v1/restore` twice, and fails if it gets no answer. 0.6.0 refuses the backup of a restored cluster that is finalized.

## Test

`ChainTest`.
