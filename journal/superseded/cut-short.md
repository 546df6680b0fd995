# Windows that were cut short

Status: superseded. Each seal logs who was still awaited and whether the group was interrupted, and the root judges the share. Later: [One rule](cut-short-by-one-rule.md) has replaced its accounts.

[One rule](cut-short-by-one-rule.md) has replaced the accounts that this page describes. The seal's form and the root's judgement remain.

## The problem

Magpie's own outage looked like an outage of the business. In a trial of 0.3.0, all nodes were stopped for two minutes under load. Six windows then said
"complete, 0 events", in green, and `rollup --complete-only` exited with 0. After a crash under load, a "complete" result held 12% of its traffic.
No bound was broken, since `status` speaks of shards and the bounds of saved events. But the reader asks about the traffic. The one hint, `sources.behind`, is also positive in every healthy cluster whose senders have no watermarks.

The closing rule was to stay as it is. Only its outcome had to be recorded.

## The design

A seal logs a `Shortfall` for the windows that it closes: totals over the sources that were still awaited, the largest of them by name, and the windows that an interruption of the group left short.
It travels with the group's part, and the root decides. So a replay, or a second publisher, gives the same bytes. A range's summary keeps the runs of such windows.

| Question | Options | Chosen, and why |
|---|---|---|
| Who judges the 1%? | Each group, or the root | The root. A sender with a tenth of one of 16 groups has 0.6% of the window. |
| A share of what? | All live senders' usual events, or the window's events plus what the late ones have not sent | The second. Exporters have no usual count, and a session that has ended stays live for two windows, so the first is too small or too large. |
| What does a sender usually send? | The closing rule's figure, the larger of this window and the last; or the largest of three | Three. One that dies early in a window is awaited in the next too, and by then the rule's figure is a small part of the truth. It costs 13 bytes of budget for each live session. |
| Do senders without watermarks count as late? | They are always among those behind | No, or a healthy cluster that takes OpenTelemetry would mark every window. They count after an interruption of over 3 s, or while their backlog is still arriving. |
| And late senders that owe under 0.1%? | By their usual share, or not at all | Not at all. The rule does not wait for them, and on a busy machine a large sender's watermark is often 50 ms late. |
| What is an interruption? | The closing rule's spells, or single ones | Single ones. A spell joins pauses that are up to 3 s apart, so on a loaded machine it would never end. |
| An idle cluster after two minutes down? | No sender is known, so nothing is owed; or mark | The windows beyond `max_wait` are marked. They close before any sender that began meanwhile can be heard. |
| How are names stored? | Ten for each step of the counts, or one list | One list, with each source's first window, and at most 100. One seal can close thousands of windows, and senders choose their watermarks. |

These were decided by reasoning. The rejected options were not built or measured.

## What the first draft missed

All three were found by reading, before a test ran.

- **Full disks.** The closing rule does not know of them. Windows close on time, and after two the group has forgotten the senders that it refuses. `Interruptions` is told at each tick whether there is room.
- **A pause that the rule learns of too late.** A group that wakes seals its oldest windows before it notes the pause, and a suspended machine's pause is not noted at all. So any jump of the cluster's time of over 3 s between two looks counts.
- **The alert.** `increase()` of a counter, as for partial results, misses the main case: after an outage of all nodes the counters begin at the first scrape, when the marked windows are past.
  The alert goes by the end of the last such window, for which the first scrape looks back 64 windows. In the run below the counter was 0, and that gauge was right.

## On a real cluster

Three local nodes and the load on three shared cores, with 10 s windows and 40 senders of the Java client. One run.

| What happened | Windows | Marked | Their own events that they held |
|---|---|---|---|
| Idle, then 20,000 events a second | 7 | none | all |
| One node killed 0.3 s before a window's end | 2 | none | all |
| Two nodes down for over a minute | 8 | the first 2 | 59% and 0%; the others all |
| All stopped for two minutes, about 150 s with the start | 17 | the first 10 | 77%, eight times 0%, and 36%; the others all |
| All killed for 20 s, at 400,000 events a second | 5 | the first 3 | 96%, 97% and 98%; the others all |

So the marks fell on just the windows that lacked events. One healthy window at the higher rate had a source behind, lacked nothing, and was not marked.
`CutShortScenariosTest` has these cases in the simulation, also without watermarks and with no sender.

## What it cannot know

- Events that a client dropped, or that a sender without watermarks sent late in a healthy cluster.
- A sender that stays away for over a minute after it was last refused. It looks exactly like one that has ended.
- With senders that have no watermarks it errs the other way: after an outage of over 3 s their windows are marked even if every event came.

## What a second tester found

Three kinds of window lacked events and had no mark, all with senders that have no watermarks ([the record](../../audit/checks/2027-01-08-edges.md)).

- **Exporters backed off for 25 s after a pause of 20 s.** The group forgot them after two windows, so the outage's last window was not marked. An interruption now remembers that it held such senders up, and `CutShortScenariosTest` has the case.
  A window that begins after the outage is still not marked, since nothing tells those senders from ones that have stopped.
- **A group answered one exporter with 429 for lack of memory,** and windows held none of its spans. This is open. Treating every such refusal as an interruption would let one small sender mark every window. It needs the refused events counted once each, and held against the 1%.
- **The first senders of an idle cluster began during an outage of 12 s.** This is open. Marking every window of every outage would mend it, and would also mark groups that never have a sender.

## Senders that were turned away

All three are now fixed. The cause was one: the mark went by the senders that a group had *heard*, and a sender that is turned away is not heard.

- **Every 429 or 503 for events reaches the group.** `Credits` sees the outcome of each request in every protocol, and the port tells it of those that never got that far.
  `RefusalReports` sums them by sender, and tells the owners at most ten times a second, and each new owner again.
- **The group keeps such a sender as an absentee** (`Absentees`) until its current events come again, or for a minute. The collector's longest pause is 45 s.
  It counts for its refused events, or for what it usually sends and has not, whichever is more. The root holds the sum against the same 1%.
- **Where nobody can say who was turned away,** all live senders without watermarks become absentees: after an outage, when a node goes missing, and when a request is refused unread.
  Each is cleared by its next batch, so ordinary traffic marks nothing.
- **An outage of an idle cluster marks its windows.** The fear was for groups that never have a sender. They stay unmarked if the latest result shows that the cluster's senders use watermarks.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a refusal weigh? | Its events; or the sender's usual ones | The larger. One refused export of 512 spans can stop a large exporter for 25 s, and one that was never let in has no usual figure. |
| Where do exporters' usual events come from? | A figure for each in the checkpoint; or 1,024 counters by the source's hash | The counters. They take 8 KB and no budget, and a collision can only mark more. |
| A sender that is refused for ever | Mark for ever; never mark for a sender's own limit; or mark for a while | Ten minutes, twice the time for which exporters retry. The tester's exporter was refused for its own limit, so that reason cannot be exempt. Later it marks only windows that lack over half of what it used to save, as its empty ones did. |
| A log moves while senders back off | Log the absentees; or log the windows to mark | The windows, in the seal's existing ranges. The next owner marks them even if the senders return. That marked a whole minute after a move just behind an outage, so nothing is handed on while windows are still long overdue. |

These were decided by reasoning, and nothing was measured. `CutShortScenariosTest` has a scenario for each.
What remains cannot be known: a sender that never reached any node while the groups served, and one that pauses for longer than a minute, both leave the same trace as a sender that has ended.
