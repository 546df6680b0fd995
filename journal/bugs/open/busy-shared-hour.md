# A restore cannot split the hour that two busy clusters share, a day later

Status: open. The restore refuses before it sends anything, and `--skip-damaged` leaves that part of the hour out of rollups.

It takes an old cluster that still gets events a day after the new one began, and no backup within that day. The old cluster then has the hour only as one summary. [The earlier entry](../terms/restore-drops-shared-hour.md) shows that this cannot be split, so only keeping every window's summary gives an exact answer.

## Another attempt

| Option | Verdict |
|---|---|
| A busy cluster keeps its windows' summaries until its disks are short of room | Built, as one condition less in `ResultExpiry`. On a real node, with the 25 hours cut to 20 s and a disk of 40 MB, the disk was full after 136 windows, and 86 of 330 batches were refused. That signal comes only once events are refused. Without the change the disk lasted for 207 windows, until the results themselves had filled it, so the trial has no clean control. Two earlier ones, with 16 MB, were too small to differ at all. It would also end the promise that parts of older hours are `expired`. Not kept. |
| Keep them while half of the room is free | The publisher knows only whether disks are full, so storage nodes would have to report more. Views expire with the summaries, and would take up to that half. A cluster whose disks are sized for its events would gain nothing. Not built. |
| Restore the whole hour, and count its later events as early ones | The hour's total would be right. But a range that ends at the change would count events whose receipts name other windows, and a wrong answer is worse than a refusal. Not built. |
| The same, and refuse ranges that end within that hour | This looks sound and costs no room. Every reader of ranges would have to know such a piece, and the hour would have more events than its results. Not built. |

The last is the one to try next.

## Test

`RestoreCommandTest.aBusySharedHourIsRestoredThoughTheFirstBackupCameADayLater` is expected to fail.
