# Late events in ranges

Status: partly overturned. Each summary counts its redated events by their own window, and an answer adds up what the range's summaries and all later ones hold of its time. Later: [The doubt is worked out once](doubt-once.md), and covers more.

## The problem

A trial of 0.5.0 as a new user cut the senders off from a healthy cluster for 36 minutes. Three of 215 windows were marked. The others were `complete` and empty, and then 1.45 million events were redated into two windows.
A smaller script showed the harm: for a time with 2,870 saved events, a merchant's history with `complete_only` gave 200 and the bounds 0..0.
No rule at a window's close can know of a sender that nobody hears. But once its events arrive, the lack is a fact, and Magpie kept only their total.

## The design

- A group's recorder counts the redated events of a window by their own window, up to a day back. Of older ones, and of early ones, it keeps a count and the span of their times.
- A range's summary has that tally, and the number of events that each window had on time. The 1% needs the second figure, and the results that have it expire 370 days before the history does.
- A fold judges each window that lies a day before its end, keeps a total and the runs that were over 1%, and forgets the rest. So 64 days take no more room than two.
- An answer reads the summaries that cover all later windows, in the usual few dozen blocks and periods. What they hold of other times is cached apart, since it is small.
- A cached answer is kept with what the later windows held. It is folded again only if that changes.
- A query asks the summaries which later windows hold events of its range, splitting blocks down to single windows, and scans just those.

Nothing is stored a second time, and nothing is rewritten. So takeovers, restarts, the history, backups and restores needed no code.

## The options

Only the chosen one was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Rewrite the summaries of the windows that late events belong to. | Every block and period above them changes too, as do each node's caches and every backup. |
| A log of amendments, written by the publisher. | It needs its own takeover, expiry, index, backup and restore. |
| The publisher judges the 1%, and keeps the last day's sizes. | A new publisher must first rebuild a day of state, or each result must carry it. |
| Read only the day after a range. | An answer could not say that events came over a day late. Reading to the present costs at most a few dozen more cached entries. |
| A query scans all windows after its range. | One straggler from 50 minutes ago would make a query of one window scan 50 minutes. |
| No merchants' names, and all late events in every upper bound. | One sender's outage would refuse every merchant. With names, a small outage is judged by each merchant's own events. |
| Add all of a merchant's possible late events to its upper bound. | Nearly all late events count in the next window, and so within the same point. Only those that count after their point are added. |

## What it costs

A day of 10 s windows, each with 30 million events and some late ones, adds 69 KB to its summary. Windows of 1 s would take ten times that.

These times are from one node over logs in memory, with 200 events a window and one late event in each. They are three runs on a machine that other builds kept busy, so they are rough, and the summaries are far smaller than real ones.

| Windows | Range | After a restart | Again, after one more window |
|---|---|--:|--:|
| 10 s, three days published | the last five windows | 5 to 30 ms | 2 to 39 ms |
| | one hour, two days ago | 12 to 95 ms | 3 to 36 ms |
| | two days | 57 to 93 ms | 4 to 15 ms |
| 30 minutes, 400 days published | one hour, 399 days ago | 2 to 4 ms | 2 to 8 ms |
| | 399 days | 7 to 27 ms | 2 to 12 ms |

The worst case is a chart of 400 days by the day with late events in every 10 s window. Crediting and judging its 3.5 million windows took 0.21 to 0.33 s, and 0.40 to 0.51 s in an earlier run.
Not measured: the first read of an old range on a real cluster, which now also fetches up to a few dozen later summaries.

## A wrong guess

At first an answer read the later windows, and only then its own. That seemed harmless, since the later ones are nearly always cached. But each new window is not.
With 700 ms for each read of a log, `RetentionScenariosTest.aRollupWhoseWindowExpiresMeanwhileSaysSoAndIsNotRefused` showed a queue of one-window rollups falling behind.
Both are now read side by side, unless a cached answer may still hold or the heap is small. A range that has expired whole reads no later windows. The two changes were not tried singly.

## Limits that were accepted

- The names stop at 512 pairs of merchant and window. In a large outage a merchant's `late_events` is therefore a lower bound, and its upper bound is wide.
- A block that 0.5.0 stored does not know its windows' sizes. Any late event for one of those windows lists it as cut short. That concerns only the day before the upgrade was finalized.
- A partial result lacks its missing groups' late events. They are saved, and `dated=event` finds them. Ranges of the day before say that their count is a lower bound.
- A node counts the windows that it knows, and asks the publisher only if the next one is overdue. At first it never asked, which [gave stale answers](../../bugs/0.6/history/stale-node-passes-an-outage.md).
- If the later summaries cannot be read, the range is still answered, with all its windows listed as cut short.

## How it is checked

The simulation's `LateJudge` holds each rollup, series and history against the saved events. An exact count must be true as of some window that was published while it was made, and so must a rollup's or a series' marks.
`PlantedBugsTest` shows that it fails if an event is recorded under the wrong window, or if a cached answer is kept. `LateEventsTest` folds random trees, `LateRangesTest` passes 40 days, and `LateEventsIT` uses real nodes.
