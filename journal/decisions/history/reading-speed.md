# A cached range costs one vote

Status: in force. `RangeReads.besideALook` asks the voters for a restore while it reads.

## The problem

A restore marks some of a cluster's own windows, and [ranges lacked those marks for two seconds](../../bugs/0.7/answers/marks-unknown-after-restore.md). The fix had each read ask the voters first. A cached rollup then took up to 24 ms, where 0.6.0 took 1 to 4.

## Where the time went

[`reads.py`](reading-speed/reads.py) ran three local nodes on eight cores of a busy machine, with windows of 2 s and 50,000 events a second. It asks one node for a cached answer, 100 times back to back, 30 times with 50 ms between, and 5 times with 1.5 s between.
These are medians in ms, of one run each. 0.6.0 ran beside the last two, on the same cores. Ranges of 1 and of 40 windows took about as long as those of 8.

| | Rollup of 8: back to back | 50 ms apart | 1.5 s apart | Objective: back to back | 50 ms apart | 1.5 s apart |
|---|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 0.8 | 1.9 | 3.4 | 22.8 | 7.0 | 8.0 |
| A vote first, with 20 ms between two | 23.2 | 5.1 | 8.9 | 23.3 | 15.7 | 21.8 |
| A lease, which lost | 0.9 | 2.1 | 7.8 | 23.6 | 18.8 | 19.3 |
| A vote beside the read, with no pause | 2.5 | 4.1 | 5.8 | 22.9 | 13.6 | 16.0 |

So the pause was nearly all of it, and a vote takes 2 to 3 ms. All but the first row have the objective [ask the owners](asking-owners-for-late-events.md), which is probably most of its further 7 ms. Back to back it waits for the 20 ms between two reads of the definitions, as in 0.6.0.

## The options

| Option | Outcome |
|---|---|
| No pause, and the vote beside the read | Chosen. The readers of a node still share one vote at a time. If it shows a restore, the read is made again. The two changes were not timed apart. |
| [A lease](reading-speed/lease.patch): a restore lasts 1.25 s, and a vote that shows none begun serves for a second | Built, and as quick as 0.6.0 for frequent readers. But an answer's truth then rests on two machines' clocks, and a suspended machine's stands still. |
| Go by the watched record, or have the publisher tell all nodes | A node that wakes from a pause answers before it has heard. |
| Stop asking once the cluster's first result has expired, since no restore can begin then | Not built. A restore whose record is being written at that moment would need a rule of its own, and it helps only after `results_retention`. |

## A wrong guess

I took the slow reads for the vote's alone. In the last row's run and in one with windows of 1 s, four of the six series with 1.5 s between their reads took 490 to 500 ms. They had fallen into step with the windows' ends, when readers [give way to the result](../../../docs/design/overload.md#readers), and a cached answer still needs the newest summary for its late events.
A range's first few such reads no longer wait. `LateRangesTest.aKnownAnswerIsCheckedAgainstNewWindowsWithoutWaitingForATurn` shows it. A last run with that change, and windows of 1 s, had no read over 41 ms:

| | Rollup of 40: back to back | 50 ms apart | 1.5 s apart | Objective: back to back | 50 ms apart | 1.5 s apart |
|---|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 0.6 | 1.7 | 3.7 | 22.7 | 7.0 | 8.5 |
| Now | 2.6 | 5.1 | 6.9 | 25.7 | 18.5 | 22.8 |

A rollup of one window took 3.4, 8.0 and 5.5 ms, against 0.9, 2.1 and 4.8.

## What stands in the way

The vote, which is the 2 to 3 ms between 0.6.0 and now. A reader that never pauses now keeps its node voting all the time, about 400 times a second where it was 45. What that costs the voters under load was not measured.
From a window's end until its result, a read also has the publisher confirm the latest window, with 10 ms between two. With windows of 200 ms, where that is always so, a rollup took 14 ms back to back even with the lease.
