# Backup and restore

Status: partly overturned. Into a log of their own, for the time before the cluster's first window. Later: Runs now compare, and keep no high-water marks.

## The problem

A cluster's results lived only on its own disks. Clusters of 0.2 and of early builds of 0.3 had no way to take theirs along to a later release.
A restore has to work on a cluster that already runs, since after a disaster the senders should get a new cluster first, and the history second.

## Where restored windows go

Window *i* of a cluster is entry *i* of its results log, counted from a first window that is fixed at its founding. So that log has no room before its start.

| Option | Verdict |
|---|---|
| Found the new cluster at the backup's first window, and append the backup to its results log | No reader would change. But it could publish nothing until the restore had ended, and each group would have to skip the gap. Not built. |
| Let the nodes read the backup's files | Every node would need the folder, for good. Not built. |
| **A log of its own, with its table of contents in the metadata** | It gets copies, repair and drains like any log, and a cluster without a restore has no such log. The publisher writes it, so there is no new kind of owner. |

The caller announces a *plan*, which lists runs of equal pieces, and piece *i* is then entry *i* from some base on. So a lookup is arithmetic, and the log's end says where an interrupted restore goes on.
Readers see the restore once one write to the metadata marks it as done. A cluster takes only one, so nothing that a reader has seen can change.

A piece holds about 512 KB of results, compressed. One entry for each result would have needed 260,000 syncs in a row for a month.

Nodes ask the voters for the plan when a reader asks for a window before the cluster's first, and keep it once they have it. They also look every two seconds, which I first left out to keep idle nodes quiet.
At first, a reader heard "before this cluster's first" if the voters did not answer. A review showed that a restarted node would then deny restored windows, and a backup of it would skip them for good.
Such a node now answers 503. One that the voters last told that no restore had begun still goes on, since otherwise every range from `from=0` would need their quorum. That was still wrong, and [is fixed](../../bugs/0.5/history/cut-off-node-denies-restore.md).

## Summaries

The backup fetches one summary for each hour, and one for each window of the last 25 hours. A chart's points are aligned to the *new* cluster's first window, which the backup cannot know.
My first plan fetched blocks of 8 and 64 windows from the old cluster. Each of a chart's 400 points would then have cut through about 14 of those, far over the limit of 1,024 reads.
So `restore` folds the coarser summaries itself.

## What nearly went wrong

- A replay of a window before the cluster's first gave 200 and no events. For a restored window, that would have looked like no traffic, and `verify` would have called its result false. It now gets 410.
- The first scrape of `/metrics` looks back 64 windows, and would have counted the old cluster's events again.
- A range of results that breaks off in the middle of a line ends that line with a line break. So the backup parses each line before it keeps it.

A review and a first user found more, which are fixed:

- Results were cut into pieces file by file, so the plan for 208 days of hourly backups was too large.
- One damaged file made the whole folder useless. `backup` now fetches it again, and `restore --skip-damaged` does without it.
- A first backup that was interrupted could use up a cluster's one restore without a word.
- `restore` did not say that it left out events which had gone to the old cluster after the new one began.

## What was tried

`BackupIT` backs a loaded cluster up twice, restores it into another, kills all of that one's nodes, and compares bytes. It also kills a restore of 50 hours of made-up history, together with the cluster.

Real clusters of d9f0381 (0.2.0), d1b29dd and 3c945623 (0.3.0) were each backed up twice and restored into today's code, with one node and 12 or 13 windows. All results came back with the same bytes.
CI does not build those releases, so it does not repeat that.

## How long it takes

Each figure is the wall time of one whole command at 897f9e8a, with its JVM's start. Three local nodes and the command shared four cores of an AMD EPYC VM.
Other work kept the VM's other cores busy and shared its disk, so the figures are rough. `magpie load` had ended before the backups.
Each full backup went to a new folder, and each restore into a cluster that had just started.

| | Small | Larger |
|---|---|---|
| Load | `--rate 20k --sources 20 --duration 40s` | `--rate 100k --sources 100 --duration 240s` |
| Cluster | 10 s windows, plain | `--window 1s --secure` |
| Events | 800,001 | 24,000,000 |
| Results | 5 | 259 to 271, with the idle windows |
| The folder | 0.41 MB | 19.1 MB, of which 0.4 MB are results |
| Full backup | 1.6, 1.5 and 1.5 s | 6.5, 5.4 and 5.9 s |
| The next backup, which adds 17 idle windows | | 2.0 s |
| Restore | 4.6 s | 17.6 and 13.4 s |
| Restore with `--results-only`, into one plain node | | 3.3 s |

Summaries are 98% of the larger folder, at about 77 KB for each busy window. The command itself used 8 to 9 s of CPU for that backup, and 12 to 17 s for its restore.
If the time grows in proportion, 25 hours of 10 s windows would take about 3 minutes to back up and 7 to 10 to restore. That was not measured.

## What a user meets

These were tried once each, at the same commit.

| Case | What happened |
|---|---|
| A secured cluster | `read.token` backs up. A restore with it is refused, and names the missing scope. |
| `kill -9` of a backup, or of a restore after 35 pieces | The next run finishes. A restored window gets 404 until then, and 230 compared results have the same bytes afterwards. |
| `backup.json` saved again with a byte order mark, CRLF, indentation and sorted keys | It is restored, since the checksum covers the parsed contents. |
| Another `window`, or other `shards` | It is refused with both values. `--results-only` helps only with the shards. |
| The dashboard: live, at a restored window, in the gap, and summed across it | It shows the restored findings, and names the 23 lost windows. It asks for each of those by itself. |
| A missing or truncated file | Both commands name it and refuse the whole folder. A missing summary stops even `--results-only`. |
| A backup that was killed before its summaries, and not run again | It is restored with "0 summaries" and no warning. |
| Senders stay on the old cluster for 18 s after the new one's first window | The new cluster's rollup has 1,219 of their 19,999 events. Neither it nor `restore` mentions the rest. |
| `verify` from before the new cluster's first window | It stops at the gap, and so checks none of the new cluster's windows. |
