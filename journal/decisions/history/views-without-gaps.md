# Views without gaps: two lanes, no timer, and tables that bound themselves

Status: in force. A view may be late or wide, but lacks a window only for a fact in a log.

## The problem

In 0.6.0 all views shared one recorder, one budget, one fold and one timer. Outside tests [erased an objective](../../bugs/0.7/views/wide-views-erase-objectives.md) with eight permitted views, [lost every later window](../../bugs/0.7/views/timer-gives-windows-up.md) to one pause,
and [put objectives a minute behind](../../bugs/0.7/views/objectives-wait-for-wide-views.md) with two views by merchant. A wide view cost 1,900 ns an event, so seven of them at 3 M events a second would have needed 40 cores.

## What ends the wait for a group

Only its part, or a log that shows its events to be expired or lost. Windows are still stored in order, since their fixed indexes are what lets a new publisher go on from a log's end.

So a group that a result has counted, and whose log is then away, holds up the later windows. Passing over it needs a later revision of the entry, with its blocks and hours. That was not built: all copies of a log must go away between a result and its fold, and stay away for a whole retention, before anything is lost that could have been kept.

## Keeping objectives apart

| Option | Why not |
|---|---|
| One log, and an entry that is revised when the wide views are done | Revisions of windows, blocks and periods are the hardest part of the main history |
| A set of logs for each view | 17 times three logs, and each view would decode the events again |
| A first pass stores whatever the owners have ready, and a second fills in the rest | Narrow views would never wait. But a view at the edge of being wide changes lanes from window to window, and each change is a run in its coverage, in periods of months |
| **Two lanes by the kind of view** | Chosen. A narrow declared view is as late as the widest, but never has its gaps or bounds |

None of the others was built. The old logs keep the objectives and the built-in view, and declared views get three new ones. Each lane has its own threads, which readers do not use.

The new lane begins at a window that the publisher writes once to the voters, when it first folds a declared view in format 12. The results' entries would have fenced that, but then every cluster with a label pays for three more logs, or the first wide windows go to the old ones.
A deposed publisher's write may land late, so the new lane also reads the old one's entry, and leaves out what that has.

## The recorder

The old one counted exact combinations in arrays, which is quick while they fit, and turned them into general objects at each 4 MB. The new one counts straight into the three levels of the summary, each of which holds at most four times its limit.
Keys without a row share 8,192 floor cells, as in the main counter table, so most events of a tail only add to a cell. [The proof](../../../summary/proofs-views.md) needed one more case, and the stored bytes are the same.

The figures are ns an event from [ViewCost.java](views-without-gaps/ViewCost.java), as medians of seven rounds. **The machine had 25 to 150 runnable threads on 32 cores, and the same code varied by half.** So only the large differences mean anything.

| Case | 0.6.0 | First version | No sums at the upper levels, and a larger cache of tuples | Also bytes for strings, flat floors, and fewer new rows |
|---|--:|--:|--:|--:|
| Built-in, 2,000 tuples | 18 to 24 | 63 | 46 | |
| 8,000 tuples | 31 to 39 | 140 | 58 | |
| With amounts | 45 to 48 | 155 | 76 | 106 |
| With a request id | 3,182 | 1,018 | 1,426 | 732 |
| By two labels | 8 | 44 | 36 | |
| An objective | 7 to 8 | 19 | 16 | |
| For 10,000 merchants | 71 to 94 | 209 | 137 | 103 to 114 |
| By merchant and endpoint, with amounts | 1,932 | 319 | 193 | |
| Seven such views together | | | | 836 to 1,276 |

The request id got dearer in the third column because batches had begun to keep their labels as bytes, so the strings were now made here.

**So narrow views cost 20 to 30 ns more, and wide ones a tenth.** I expected the narrow ones to stay level, since their rows fit the cache. But the built-in view now makes three increments where it made one. Keeping the old recorder in front of the new one would win that back, for two recorders.

What failed:

- **Loading a run's rows and floor cells in a loop of their own,** so that the misses overlap, took 1,079 ns for seven views against 836, side by side.
- **Letting the floor rise ahead of the cuts** would make new rows rare, but the proof of the width no longer goes through. Cutting at twice the limit after the first cut gave much of that.

## What the owner still records

The objectives and the built-in view, also when a label floods, since a replay would make the objectives late. A declared view stays until its first cut. Without that, every cluster with a small view would read its whole log again.

In a run on starved nodes, a lane that had fallen behind never used what the owners recorded. So I let an owner that is asked for an outdated window record nothing for that lane. But the last windows of every backlog then needed replays too, and a test of catching up ended 5 s behind where it allows 4. I first gave that test more time, which an outside check rightly called easing. The change is undone, and its gain was never measured.

## Memory

A recorder or a merge has a room of 2% of the heap, from 6 to 40 MB, and borrows twice that before it starts. Within the room the largest view shrinks first, so one below its fair share is never cut. Objectives are bounded by their lists, and are never cut.

I first gave readers the same room, and an outside test [found](../../bugs/0.7/views/smaller-readers.md) that answers then depended on the node. Readers now get 8%, and merge only the label that was asked for.
