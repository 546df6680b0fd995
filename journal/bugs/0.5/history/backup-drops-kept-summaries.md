# A backup deleted summaries that its history never got

Status: fixed.

## How it showed

An outside test of the operator's tools used a `results_retention` shorter than an hour plus the time between backups. Every window was backed up, but a day later the restored hour had 200 of its 600 events.

## Cause

An hour was fetched only after its end, when the cluster had expired its beginning. The windows' own summaries were then deleted by age alone.

## Fix

A run folds into the history whatever the folder has of a finished hour and the history lacks. A file of windows goes only if the history covers each window that it covers.

## Cost

With such a retention, the command folds each hour once.

## Test

`BackupTest.theHistoryGetsWindowsThatExpiredBeforeTheirHourEnded`. With the commands of 0.4.0 it lost 300 events. The tester's script no longer shows the bug.
