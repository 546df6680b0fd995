# What a cluster knows of its past travels with its backup

Status: in force. The manifest has the marks and the lost first windows of the cluster's own restore, and the next restore joins them to its own.

## The problem

A restore's marks were in the metadata, and in no result or summary. So a chain of three clusters lost them.

| Option | Verdict |
|---|---|
| `/v1/summary` marks what it hands out | A summary may have been backed up before the restore, and `--results-only` has none. |
| A new field among the manifest's contents | 0.6.0 computes their checksum from the fields that it knows, and would call the backup damaged. |
| **Notes beside the contents, with their own checksum** | Chosen. An objective's former definitions lie there too. |

0.6.0 ignores the notes, and its `backup` drops them. The next run of this release writes them again. Once the cluster is finalized, a backup with a past has format 3, which 0.6.0 refuses. Before that, going back must still work, so the backup job should be upgraded first.

## Lost first windows

A gap between pieces was always `lost`, but one before the first piece was `before_first`. I first thought of an empty piece as a marker, which needs no new format. It would have changed how a restore without summaries rounds its ranges. So the plan got `lost_from`, from format 12 on.
My first form of it mended only rollups of whole hours. A tester found that results and single windows read `expired`.

## The shared time

A shared window is marked unless a sound result, summary or hour shows that it had no events. Its late events mark their own windows. If nothing tells which those are, the whole day before is marked. That is wide, but it takes a window with neither a summary nor an hour.
Events that were early, or over a day late, do not mark their own windows: only the span of those is recorded, and one wrong clock would mark years.

## Not done

A backup that ends while the old cluster still counts cannot know what came later. The command warns, as before.
