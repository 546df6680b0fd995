# The archive's beginning, gaps, memory and check

Status: in force. An archive begins by the events that the groups keep, a gap needs a node's 410, windows and files lie on disk, and the check decodes every row.

## Gaps beside 0.6.0

A 410 now has the field `gone`. Only `expired` speaks for earlier windows. A node of 0.6.0 gives no code.

| Option | Verdict |
|---|---|
| Write no gap without a code | The group would wait at one expired window while all later ones expire. |
| Go by that release's words, which no longer change | Quick, and a backup does so, where a wrong guess is mended by the next run. An archive's gap is for good. |
| **Ask the other nodes, and else take the 410 for that window alone** | Chosen. An outside test measured about 480 windows a second over all groups for such steps, so a day's gap takes minutes. |

A 410 that is no problem document is a proxy's, and makes no gap.

## The beginning

The oldest events expire before their turn comes, so 0.6 began nine tenths of the retention ago. But events expire by each group's time served, and the API does not tell that time.

| Option | Verdict |
|---|---|
| Always begin with the oldest kept window | Logs are trimmed in steps of up to three eighths of the retention, at other moments in each group. Every archive would begin with gaps, and a slow exporter would run along the edge. |
| The first group's oldest, plus a quarter of the retention | My first fix. A tester showed that it drops a group's events after that group's outage, and more than a tenth after any outage. By reading, it also took an ordinary step for an outage. |
| **Nine tenths in the steady state, and else the oldest of any group** | Chosen. The state is not steady if nothing has expired, if less than that is kept, or if more is kept than the steps explain. |

In that case the other groups begin with a gap. `late_groups` says that it is only their late beginning, so it fails neither command. One bound for all groups [excused too much](../../bugs/0.7/backups/export-excuses-expired-events.md). The `verify` of 0.6.0 does count it.
After an outage of under three eighths of the retention, the rule still leaves out that much more than a tenth. It names those windows.

## Memory

| Option | Verdict |
|---|---|
| Keep a window's batches as bytes | A window of long labels is still gigabytes, and so is its file. |
| Write while the replay comes, and start the file again at a new key or a failure | It needs no disk. But the windows that are read again may have expired meanwhile. |
| **A temporary file for the replay, and one for the Parquet file** | Chosen. They have no name, so a kill leaves nothing. |

Each batch is now parsed twice. One node held the events, and both releases exported them in turn, on three processors of an overloaded machine that the node shared. The table has seconds of processor time, with the JVM's start. The files had the same size.

| Load | `export` of 0.6.0 | Today's | `verify` of 0.6.0 | Today's, with the replay |
|---|---|---|---|---|
| 10 M events without labels | 14.1, 10.5, 10.8 | 13.3, 13.0, 12.4 | 2.5 | 16.2 |
| 6 M with 2,000 combinations of labels | 13.1, 12.8, 13.2 | 18.3, 16.1, 16.2 | 3.5 | 27.8 |

The check has one thread, so it does not keep up with the reference load.

## The check

A result says nothing of labels, amounts, or most single events. So while the cluster has the events, each group's rows are also compared with its replay, by a sum of hashes. That lets a window pass whose result has expired.
parquet-java's reader of files is built on Hadoop's classes, so `ChunkPages` hands the pages to the library's column readers. It reads only the kind of page that an exporter writes.

## What a tester noted, and I left

- Once the events have expired, wrong labels or amounts pass, and so do the rows of a group that a partial result lacks. Nothing is left to hold them against. The guide says so.
- `--from` a restored window warns and exits with 0. No cluster has those events.
- A run without `--from` does not read old manifests, so it exits with 0 over old gaps. `verify` lists them.
- The files have no column for a doubtful span.
- A group that does not answer when an archive begins is named, and its older events are left out. Waiting for it would hold up all others.
