# A backup dropped single windows that a restore could still need

Status: fixed. Only builds after 0.4.0 had it.

## How it showed

A reader of the code saw that `backup` counts 25 hours by the clock, where the guide says "the last 25 hours that had events". Tests confirmed that, and showed a second case beside it.

- With one busy hour a day, only the last two of those kept their windows after a month. A restore into a cluster that had begun in an earlier one was refused.
- A file of windows that was missing or unreadable during one run was struck off and deleted once it was 25 hours old, with exit status 0. So a passing error of the file system could cost the hour in which a successor began, and nobody was told to put the file back.

## Cause

`SummaryCopier.dropWindowsBefore` took 25 hours off the end of the last traffic. It also still held damaged files to the 25 hours that had once applied to all.

## Fix

Hours that the history shows to be idle no longer count towards the 25. Damaged files follow the same rule as sound ones, and are named until then.

## Cost

A damaged file of windows makes `backup` exit with 1, and `restore` ask for `--skip-damaged`, for 30 days and not for one, unless it is put back. Each run reads the history back to its 25th hour with events.

## Test

`BackupTest.theLast25HoursWithEventsStayThoughIdleHoursLieBetweenThem` and `windowsThatCannotBeReadAreNamedForAsLongAsAnHeirMayNeedThem` both failed without the fix.
`damagedHistoryIsMendedEvenIfTheClusterNowFoldsItOtherwise` deleted a file of windows that was 27 hours old, and demanded that it not be missed. That step has moved to the second of those tests, where the file is a month old.

## Two suspicions from the same reading that did not hold

- An hour that was mended after a backup is restored as mended: `BackupTest.anHourThatWasMendedAfterABackupIsRestoredAsMended` passed at once.
- `Cutover` was held to count wrongly. `RestoreCommandTest.aSharedHourThatIsKeptOnlyWholeIsRestoredExactlyOrRefused` tries all 81 ways in which four windows can be empty, busy or lost, and found no wrong total and no needless refusal.
  The number of events that `restore` says it left out does come from the results alone, and so lacks those of lost results.
