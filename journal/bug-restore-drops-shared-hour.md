# A restore silently had no summaries for the hour in which the new cluster began

## How it showed

A tester who followed up leads let the old cluster's backups go on for 27 hours. The restored results of that hour had 500 events and its rollup 0, in 2 of 2 runs, with exit status 0.

## Cause

The hour's summary reaches past the new cluster's first window, and was left out. The windows' own summaries, which were to stand in, had been deleted after 25 hours.

## Fix

1. If the old results show that the rest of the hour had no events, its summary is restored for the shorter range.
2. The folder keeps the windows of its last 25 hours *with events*. I first thought the first step enough. But senders move after the new cluster has begun, so the rest of that hour nearly always has events.
3. Otherwise `restore` names the windows, and refuses before it sends anything. `--skip-damaged` goes on.

My first form of the second step kept every window after the last events too. A month of idling would have cost a later restore 260,000 requests, so those are dropped as before.
Old single windows that are followed by whole hours are restored only as hours, or a chart would ask for single windows all the way.

## Cost

An idle cluster's folder keeps 25 hours of busy windows for good.

## Test

In `RestoreCommandTest`, the tests of the shared hour. With the commands of 0.4.0 the idle hour lost its 300 events, and the busy one was not refused. `theSharedHourIsRestoredHoweverLongAgoTheSendersMoved` failed without the second step. The tester's script no longer shows the bug.

## What remains

If the old cluster gets events in the rest of that hour, and again over 25 hours later, and is backed up then, the hour cannot be split. Its results are restored, and its summary stays in the folder.
A backup cannot know that another cluster has begun, so the only cure is to keep every window's summary: some 650 MB a day, at the 77 KB that were measured for a busy window.
Restoring the whole hour under the shorter range would give a rollup events that its windows do not have. `theSharedHourIsRestoredIfBothClustersHadEventsForOverADay` is expected to fail.
