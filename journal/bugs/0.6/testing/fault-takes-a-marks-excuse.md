# The torture's judge excused marks for the wrong reason

Status: fixed in 0.6, in the judge. The marks were right, and the server is unchanged.

`TortureIT.keepsEveryPromiseWithLargeEntriesOnBadDisks` failed once: a window of 81,993 events lacked none, and was `cut_short`. The first run by hand with the same load failed too, in its first whole window.

## Cause

The torture's HTTP senders have no watermarks and about 2% of the events. One of their batches in twenty is invalid on purpose, so its number is never used. In that run each window had 2 to 9 such numbers.
By the fourth sentence of [the rule](../../../../docs/reference/api.md#when-a-window-is-cut-short), such a session has not affirmed the window, with all its events. So the marks were demanded, and every window had one.

The judge knew nothing of missing numbers. It excused a mark if the events that were *dated* in the window and moved out of it, with 200 for the slow clocks, were over 0.5% of it, here 410.
The rule gives those events no part. They usually numbered 230 to 385, which was enough. But they are made up to three windows before or after their own, so the first window had 107, and the last before a power cut 188.

## Options

| Option | Outcome |
|---|---|
| Let an earlier window's count stand in before a fault ([the patch](fault-takes-a-marks-excuse.patch)) | Taken back. It adds an excuse to a wrong one, and would not have passed the first window. |
| Let invalid batches use no number | Rejected. It changes the workload. |
| Judge by the rule (chosen) | The record now says how each HTTP batch ended. `PlainSession` counts a session's recent events if a number around the window had no receipt when the result was shown, and otherwise only its late events. Misdated events excuse nothing any more. |

The limit is still 0.5%, half of the rule's, since the cluster weighs a sender by its largest recent window in each group. A batch without an answer counts as missing, since the recorder cannot know.

## What it can still find

`CheckerTest` plants marks that must be found: with all numbers saved, with a number missing in other windows, with a sender that has too few events, and with late events in other windows.
Below about 200,000 events a second, the HTTP senders rightly excuse nearly every mark, so the simulation and the audit are what judge needless marks there. At 150,000 the old judge excused none, though these senders are near the rule's 1% there.
