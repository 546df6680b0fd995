# A new cluster marked its first windows as cut short

Status: fixed.

## How it showed

On busy processors `magpie demo` often began with one or two windows that were `cut_short`, and the dashboard kept a notice of them. We ran eleven demos, two or three at a time on three cores, and logged each seal of nine.
Two had a marked window with no events, none redated after it, and an end before the first sender began. Those marks were false alarms.
The other marked windows had senders that really were behind, and most were followed by redated events, from 2 to 95,000. Those marks were true.

## Cause

Our first guess was the founding itself, or short pauses that are joined into an outage. It was neither. A new log notes no interruption, and the longest chain of pauses was 1.5 s.

After a slow founding a group holds its first windows for about 3 s, for senders that began meanwhile. The first senders' first batches wait until their regions are registered, which took over a second.
A second batch that comes just afterwards overtakes the first: by 0 to 150 ms in the cases that we looked at. A group that closed in that moment had a sender with a missing batch.
It cannot know the times of that batch's events, so the mark followed rightly from the close. The close was what was wrong: the rule waits only for punctual senders, and a new one is never that.

## Fix

| Option | Verdict |
|---|---|
| Let no sender mark a window that ended before it was first heard | No. A sender that was turned away during the founding looks just the same |
| Keep a session's batches in order while regions are registered | No. The group would then learn nothing of a batch that waits, even one with events of the window |
| Wait for the missing batch | Chosen. If it comes, its events count in their own window. If not, the mark stays |

After trouble, a group that has only new senders waits up to 1.5 s more while one of their batches is missing, within the limits that hold for any wait.

The demo also begins its load just after a window has closed. Before, cold senders could begin a moment before a window's end, which truly cut that window short.

A batch that stays missing for longer still marks the window, even if its events turn out to be later ones. No rule can avoid that: until the batch comes, the group has seen exactly the same as if it held events of the window, and the wait must be bounded.

## Cost

Such a window's result can be 1.5 s later. At first every window after trouble could wait so. Then 15 of 2,000 seeds, with short windows, had results that were late for too long. Now one window waits for each owner.

## Test

`SlowFoundingScenariosTest`, which fails without the wait. Two demos at once on three cores then marked no window.

## Not traced

One of the eleven demos showed the opposite. Its senders began about 40 ms before a window's end, and that window got 636 events and no mark, while 560 were redated.
Their groups had never heard those senders. We do not know whether the batches were still in the cold clients, or waited at a node for their regions. A group is told of neither.

This is now [traced as far as it can be, and fixed](../../terms/new-senders-held-unseen.md).
