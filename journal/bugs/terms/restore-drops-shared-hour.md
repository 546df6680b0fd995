# A restore silently had no summaries for the hour in which the new cluster began

Status: what remains is [open again](../open/busy-shared-hour.md), since it is costly and not impossible.

In 0.5.0 it was: partly fixed.

## How it showed

A tester who followed up leads let the old cluster's backups go on for 27 hours. The restored results of that hour had 500 events and its rollup 0, in 2 of 2 runs, with exit status 0.

## Cause

The hour's summary reaches past the new cluster's first window, and was left out. The windows' own summaries, which were to stand in, had been deleted after 25 hours.

## Fix

1. If the old results show that the rest of the hour had no events, its summary is restored for the shorter range.
2. The folder keeps the windows of its last 25 hours *with events*. I first thought the first step enough. But senders move after the new cluster has begun, so the rest of that hour nearly always has events.
3. That still failed if the old cluster had events for over a day after the change. A backup cannot know that another cluster has begun, but by default that one takes a restore for only 30 days. So the folder now keeps all windows' summaries that long. A restore still sends only the last 25 hours singly.
4. Otherwise `restore` names the windows, and refuses before it sends anything. `--skip-damaged` goes on.

My first form of the second step kept every window after the last events too. A month of idling would have cost a later restore 260,000 requests, so those are dropped as before.
Old single windows that are followed by whole hours are restored only as hours, or a chart would ask for single windows all the way.

## Cost

A busy cluster's folder grows by some 650 MB a day for 30 days, to about 20 GB, at the 77 KB that were measured for a window. Each run checks all those files. That was not timed.
An idle cluster's folder keeps 25 hours of busy windows for good.

## Test

In `RestoreCommandTest`, the tests of the shared hour. With the commands of 0.4.0 the idle hour lost its 300 events, and the busy one was not refused. `theSharedHourIsRestoredHoweverLongAgoTheSendersMoved` failed without the second step. `theSharedHourIsRestoredIfBothClustersHadEventsForOverADay` failed without the third. The tester's script no longer shows the bug.

## A first backup that comes late

All of that needed a backup within 25 hours of the change, since the old cluster itself then dropped the windows' summaries. That was listed as beyond repair, because a cluster cannot know that it has a successor.
It need not know. One whose senders have moved gets no events, and gains nothing by deleting summaries: those of empty windows lie in the results' own entries.

So `ResultExpiry` now lets summaries go after 25 hours only if a window with events was published since its last search, or if the disks are short of room. Otherwise they stay until an hour before their results go, which leaves the history time to read its hour back.
Nothing new is stored or sent. A publisher of 0.4 expires them as before. `backup` passes over the single windows of old idle hours, or an idle month would cost it 260,000 requests.

The cost is that an idle cluster keeps the 25 hours of summaries that it had, about 650 MB for each copy, for 30 days. Its rollups answer parts of hours for that long, and its series may have blocks for steps where they had hours.
If events come again, the history reads up to 700 hours back, two a second, before their windows go.

A rule by count was weighed: keep the last 9,000 summaries with events. It would outlast a stray event, but not a forgotten sender, and it would change the steps and first backups of every cluster with sparse traffic.

`ResultExpiryTest.theLastBusyHoursStayWhileNoEventsComeEvenAcrossATakeover` fails without the rule. `RestoreCommandTest.theSharedHourIsRestoredIfTheFirstBackupCameDaysAfterTheSendersMoved` and a second chain in `BackupSequencesTest` take it through backup and restore, with a scripted publisher.
Only served time counts, so real processes would need 25 hours. So they were run with the constant set to 150 s: the build before refused the restore, and this one gave the hour all its 500 events, in one run each.

## What no backup can do

If the old cluster still gets events a day after that hour, or runs 0.4, and no backup ran in that day, it has only the hour's summary. That cannot be split: swap two latencies between a window before the change and one after it, both well below the median.
The results and the hour's histogram can stay the same, but the first part's histogram differs. `restore` then refuses, as in the fourth step, and the folder still has the hour.
The same holds if both clusters get events for over 30 days, and the new one has a longer `results_retention`.

| Option | Why not |
|---|---|
| Restore the hour's summary for the shorter range. | It would count events that the range never had. |
| Restore it, and widen the bounds by the later events, whose number the results give. | The bounds would be true, but not within the promised 0.1% of the events and 0.79% of a percentile. If half the hour is later, its p99 is only known to lie between the whole hour's p49.5 and p99.5. Every range over that hour would inherit it. |
| Make a summary from the results. | They list only the top merchants and a few percentiles, and a summary needs an exact histogram. |
| A busy cluster keeps every window's summary for 30 days. | This would work, and nothing smaller can: a cluster that can give the histogram up to any window has each window's. But it takes 29 times the room, about 20 GB for each copy with 16 regions and a terabyte at 4 MiB a window. An upgrade would fill disks that were sized for 0.4, and stop the intake of events. |

`RestoreCommandTest.aBusySharedHourIsRestoredThoughTheFirstBackupCameADayLater` is expected to fail.
