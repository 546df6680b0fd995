# A group that always reported progress delayed results beyond the longest wait

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A group's replay failed and began again for ever. No result had come 98 s after a window's end, although progress should count for 60 s at
most.

## Cause

Each window's `Gathering` stopped passing progress on after `max_wait`, but the publisher had one timer for each group. Later windows
renewed it for the first.

## Fix

The publisher now keeps two times for each group: since when it owes the next window, and when it last showed progress. A part of a later
window counts only as progress. The limit is applied in one place, `Publisher.isOverdue`, to the window that is to be published.

## Cost

None.

## Test

`PartialResultScenariosTest.progressThatNeverEndsDelaysEachResultByNoMoreThanTheLongestWait`, with windows of 0.5, 2 and 5 s.

## Review

A second engineer only read the fix, with `partial_after = "never"` in mind too, and found nothing.
