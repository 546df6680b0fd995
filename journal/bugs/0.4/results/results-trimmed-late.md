# With a short retention, results and summaries were trimmed late

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In `audit/drills.py trimming`, with retentions of 10 s, one node's ledgers grew from 8 to 17 MB in 70 s. Disk use should level off after one retention.

## Cause

The publisher trimmed the logs of results, summaries, blocks and overflow once in ten minutes, whatever the retention was.

## Fix

It trims them as often as it looks for what has expired: eight times in a retention, but between once a second and twice a minute.

## Cost

With the default retention, the publisher reads four manifests and two results twice a minute, and no longer once in ten minutes.

## Test

`RetentionScenariosTest.theLogsOfResultsAndSummariesStopGrowingAfterOneRetention`.

## Review

Someone else read it. Only the pause between trims has changed, and not the bound up to which they delete.
