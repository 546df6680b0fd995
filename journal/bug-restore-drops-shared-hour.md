# A restore silently had no summaries for the hour in which the new cluster began

Status: partly fixed.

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

## What no backup can do

If no backup ran in the 25 hours after that hour, the old cluster itself has only the hour's summary. It cannot be split: swap two latencies between a window before the change and one after it, both well below the median.
The results and the hour's histogram can stay the same, but the first part's histogram differs. `restore` then refuses, as in the fourth step, and the folder still has the hour.
The same holds if both clusters get events for over 30 days, and the new one has a longer `results_retention`.

Three ways around that were weighed, and none was built:

| Option | Why not |
|---|---|
| Restore the hour's summary for the shorter range. | It would count events that the range never had. |
| Make a summary from the results. | They list only the top merchants and a few percentiles, and a summary needs an exact histogram. |
| The old cluster keeps every window's summary for 30 days. | It cannot know that it has a successor, so every busy cluster would need some 20 GB more for each copy. It would not help what 0.4.0 has already deleted. |

`RestoreCommandTest.aBusySharedHourIsRestoredThoughTheFirstBackupCameADayLater` is expected to fail.
