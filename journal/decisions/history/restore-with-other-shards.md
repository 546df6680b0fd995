# A restore takes summaries that were made with other shards

Status: in force.

## The problem

A cluster's groups are fixed, so one that outgrows its plan is replaced by backup and restore. Up to 0.5.0 a restore refused the summaries unless `shards`, `spread` and `histogram_only` were the same.
The only cluster that a user had a reason to found was thus the one that could not take the history.

## What a summary knows of the shards

Less than the refusal supposed. Rows vanish in the first merge. Latencies know nothing of shards, and summaries with and without ranks could already be merged, since a large one drops its ranks.
Only the counts keep a trace: a floor for each *column*, which bounds that column's unlisted merchants. `setup` gives every cluster of up to 256 groups sixteen columns, so between those nothing needs converting.

## Options, where the columns differ

| Option | Why or why not |
|---|---|
| Give each new column the highest old floor | A column also has an exact total, which checks the bytes, and the new totals cannot be known. |
| Convert in the command, before sending | Large summaries travel in slices, and the stored bytes would no longer be the backup's. |
| **Put all keys into one column when the summary is read** | Chosen. The total is exact, listed bounds stay as they are, and the one floor is the highest. A fold that meets two kinds does the same to both. |

The price is that an unlisted merchant is bounded by the highest floor and not by its column's, in ranges that include restored windows. That was not measured. A rollup's `unlisted_upper` was always the highest floor.
Nodes of 0.5.0 cannot do such a fold, so the cluster must be finalized. A restored gap keeps the old cluster's shard numbers, as its results do.

`RangeSummaryTest` holds three random clusters' windows against exact counts, and `BackupIT` restores one shard into sixteen.

## Groups for forty machines

`setup` gave forty machines 128 groups. Among 39 owners that is three or four each, so the busiest had 22% more than the mean. With 256 it has 7% more. Clusters for over 21 machines now get 256.
Six groups for each machine at every size would also even out smaller clusters, but five nodes used 19% more processor time with 64 groups than with 16, so those keep three.
