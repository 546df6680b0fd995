# One rule for `cut_short`

Status: superseded. When its senders owe over 1%. Silence counts as a sender's end only if every node affirms that it was open. [The mark now follows from recorded facts](../decisions/windows/cut-short-from-facts.md).

## The problem

In 0.4.0 a window was whole unless one of [six accounts](cut-short.md) had noticed a fault. Outside tests found blind spots in both directions.

| Short, and not marked | Whole, and marked |
|---|---|
| [after one `kill -9`](../bugs/0.5/windows/killed-node-unmarked-window.md) | [for a minute after a takeover of a second, or after a restart](../bugs/0.5/windows/whole-windows-marked.md) |
| [while a node hung](../bugs/0.5/windows/silent-node-marks-end.md) | [for hours after one 413](../bugs/0.5/windows/split-batch-marks-windows.md) |
| [while answers were lost](../bugs/0.6/windows/lost-answers-unmarked-window.md) | |

Each account had been added for one find. No test held the mark against the truth, so nothing found the next blind spot before a tester did.

## The judge came first

`ShortWindowScenariosTest` runs senders that note every event that they have. A seed picks their habits: watermarks or none, one batch at a time or many, one address or any, a back-off of 0.3 to 20 s, regular or random events.
It also picks one of nine faults or none, its length and its moment. `CutShortJudge` fails a window that lacks over 2% and is not marked. It also fails one that lacks under 0.25% and is marked,
unless the test's own fault was going on and the senders have no watermarks, or the disks were full.

| Code | Seeds | Failed | Short and marked | Whole | Whole, and marked during the fault |
|---|---|---|--:|--:|--:|
| 0.4.0 | 0 to 39 | 8, each with an unmarked short window. Three more broke the stricter check of early seals. | | | |
| The rule at first | 7000 to 7199 | 2, each with one unmarked short window | 299 | 1,756 | 16 |
| With those two mended | the same | none | 301 | 1,785 | 17 |
| The same code | 8000 to 8200, and those two three times | 4, with five false marks and no unmarked short window | 310 | 1,994 | 24 |
| After [those](../bugs/0.5/windows/marks-outlast-fault.md) and the outside test's finds | 9000 to 9199 | 1, with a false mark | 381 | 1,769 | 16 |
| A gap is dated by its successor's first event | 10000 to 10199 | 1, likewise | 325 | 1,904 | 10 |
| And one event earlier | 11000 to 11199, and those two | 1, likewise | 380 | 1,950 | 19 |
| A backlog is no usual lag | 12000 to 12199 | 4, [with false marks only](../bugs/terms/whole-windows-still-marked.md) | 418 | 1,787 | 13 |

The windows are those of the runs that passed. All three of the last false marks had senders with watermarks. In the two that we traced, a batch of the window before was missing.
Seed 11018 still fails, on a marked window that lacked 0.1%. We did not trace it. A missing batch could be charged only for the time before its successor, but a burst at a window's start would then go unmarked.

On real nodes, the eleven scripts of the testers' finds about closing and marks were run, and none showed its bug at its last run. One needed a fix in the clients, and one was undecided on crowded cores at first.
An outside test then ran 107 faults on real nodes, before the fixes for its finds. Of 310 short windows 7 were unmarked, and of 1,082 whole ones 54 were marked, 52 of them with exporters. The torture judges the mark too, by its receipts (`CutShortCheck`).

## The rule

[The reference](../../docs/reference/api.md#when-a-window-is-cut-short) has it in a paragraph. Senders' evidence alone cannot decide, since an idle, an ended and a stranded exporter look alike. So the cluster must show that it was open.

- `RollCall` and `Interruptions` say when it last was not. Each node answers for how long it has run without a pause. A node that is dead, silent, leaving or away affirms nothing.
- `Roster` keeps the senders, and who is in doubt. `Coverage` estimates what one owes.
- `Shortfalls` takes the larger of that and of what nodes hold or have refused, and logs the sum in the seal. The root holds all groups' sums against 1%.

A rough model had compared five rules on 733 short and 8,760 whole windows. It had perfect roll calls, and no refusals, takeovers or sequence numbers.

| Rule | Missed | False | False without a fault |
|---|--:|--:|--:|
| Only passing the window's end proves it whole | 119 | 3,217 | 1,604 |
| A roster, without doubt | 32 | 1,952 | 961 |
| In doubt, the usual count less what arrived | 0 | 2,203 | 0 |
| In doubt, the time after the latest event | 65 | 642 | 0 |
| **Likewise, and holes** | 0 | 826 | 0 |

## Where the code departs from that model

These were decided by reasoning. The other option was not built.

| Question | The model | Here, and why |
|---|---|---|
| When is a sender overdue? | After its longest recent lag | After about its shortest. An irregular sender could hide behind its longest pause. If this errs, the window does lack those events. |
| What is its rate? | Events in a window, learnt in clear time | Events over the time that they cover. A backlog or a late sender then does not distort it. |
| Several senders under one name | Only `otlp-N` is judged by its count | Any source whose batches overlap in time. Judging any other by its count [marked whole windows](../bugs/0.5/windows/marks-outlast-fault.md). |
| A silent node | The seal waits a second for it | 200 ms, and the call begins 300 ms early. No answer by then is doubt for this seal. |
| The outage of an idle cluster | A flag for the root | The group owes a hundredth of an event. The seal's two numbers can express fractions, so its form and the root's formula stay those of 0.4.0. |
| Is the roster a function of the log? | Yes, with doubt in each seal | Only checkpoints hold doubt. Between them, a standby doubts all if the seal owed anything. The seal records the verdict, so replays still agree. |

## What failed

- **Any repeated batch was doubt for a minute.** The simulation's senders repeat 15% of their batches, so all were always in doubt, and 36 of 70 runs had a false mark. Now only a sender that sends nothing new counts.
  A minute still delayed `region_silent` after senders had really stopped, so the doubt lasts as long as the silence so far, and at least 10 s.
- **Holes were found by times alone.** A sender with 80 events in a window, split over two groups, leaves holes of 1% by chance. Now sequence numbers decide where there are any, and empty batches count as covering time.
- **The time since a batch's last event counted as uncovered.** That is half an event for each sender, and marked small windows.
- **A missing batch was dated by the latest batch that had overtaken any.** Retries after a long back-off then kept marking whole windows. Only a batch that opens a gap dates it.
- **The lag rose by an eighth of each excess.** Two stalls in a row then taught it 0.7 s, and the judge found a window that lacked 3.3%. It now rises by an eighth of itself.
- **A batch covered the time until it arrived,** if that was within a usual skip. One that a cut link had slowed then hid a lack of 2.5%. It now covers one mean gap more than its events.
- **A node's held batches counted only if it held some at the window's end.** After an isolation of half a second, a window lacked 8.9%, and the last hold was 0.8 s before its end. The last 3 s now count, for senders that have been steady.
- **Waiting a second for a paused node** made a result take 1.2 s where a scenario allows one.
- **A timer of the roll call's own** found pauses, though the cluster's clock already does. With the random numbers that it brought, `FailoverScenariosTest.aPauseOfAllMachinesMovesNoLog` took 4.3 s of its 4.0, in 1 run of 32.
  A trace showed the unchanged closing rule. The pause of 2.6 s had begun just before a window's end, and a group without senders waited half as long again. That can return with any change of the random numbers.

## Cost

- **More code, where less was the aim.** About 540 lines went and 1,060 came, with comments. Most of the new ones are the estimate and its checkpoint.
  The later fixes added to that. The files that do only this had 642 lines in 0.4.0 (`Shortfalls`, `Interruptions`, `Absentees`, `StrandedSenders`), and have 1,124 now (the first two, `RefusedEvents`, `Roster`, `Coverage`, `Surge`).
  The one much shorter rule that we saw marks a window for any sender that is overdue in doubt, whatever its size. By reasoning, one sender that ends in a large fleet would then mark a minute after each takeover. It was not built.
- Each source without watermarks is charged 1 KB, up to 8% of the sessions' budget, and adds about 40 bytes and its name to a checkpoint.
- A live session takes 151 bytes in place of 125, to count its redated events and to date a missing batch. So a group follows about 12,500 where it followed 15,000. Beyond that it waits for the grace.
- Groups call the roll once in each window if they have senders without watermarks, as before, and now also for any session that is 200 ms late.
- Until an upgrade is finalized, checkpoints lack the roster. A new owner then has what it replayed, the live sessions, and what the last seal owed. [Each move of a log raises doubt](../bugs/0.5/windows/mixed-cluster-marks-windows.md) until then.
- The CPU cost was not measured.

## The second build

Testers went on finding wrong marks of both kinds, and each got its own patch. Read together, they had three causes.

| Cause | Bugs | Now |
|---|---|---|
| A sender's lag, pause, skip and count were learnt by four rules, and one number stood for both its pause and its delay | [jobs](../bugs/0.5/windows/punctual-job-marks-windows.md), [bursts](../bugs/0.5/windows/uneven-bursts-unmarked.md), [shared names](../bugs/0.5/windows/shared-name-unmarked.md) | `Habits` learns at seals, and nothing that a fault may have caused |
| Doubt did not say whom a fault had met, or when | [a second fault](../bugs/0.5/windows/second-fault-spares-sparse-senders.md), [a late span](../bugs/0.5/spans/late-span-marks-healthy-window.md), [shared sources](../bugs/terms/whole-windows-still-marked.md) | A lack since the latest new fault counts in full, and a later one only beyond chance |
| Counts were judged for a whole group, and only after its own outage | [a paused node](../bugs/0.5/windows/paused-node-overflow-unmarked.md) | Each sender that was held up is judged by its own |

The judge had known only steady senders. `UnevenSendersScenariosTest` adds sparse, ticking, pulsing and periodic ones, as sessions and as exporters, and a second fault beside a node that stays down.
That node excuses marks for one window, or for three with sparse senders. It found these mistakes in our first drafts:

- A seal did not await the roll call if all were in doubt already, and so missed a second fault: 7 to 23% lacked unmarked.
- Any sender was allowed its usual pause, though it had just been held up. Only one with a rhythm beyond chance is now.
- Time skipped by a batch that was logged together with later ones was neither a pause nor a hole, and a job's pause was learnt as 2 ms.
- The backlog of a fault took the allowance for chance from sparse senders for a minute.

**The aim of less code was missed again.** The files that do only this grew from 1,124 lines to 1,395. We see no short rule that keeps both promises for senders without watermarks.
Marking every window in doubt is short and never misses, but marks each takeover, and every window while a node is down. The rest of the code is there to excuse.

Seeds 13000 to 13199 were new to both judges. The windows are those of the runs that passed.

| Senders | Runs that failed | Short and unmarked | Short and marked | Whole | Whole, and marked during the fault |
|---|---|--:|--:|--:|--:|
| Steady | 2, with two false marks | 0 | 388 | 2,006 | 12 |
| Uneven | 5, with six false marks | 0 | 496 | 2,860 | 205 |

The failing seeds were 13000, 13038, 13061, 13063, 13094, 13154 and 13156, and [only the first is mended](../bugs/terms/whole-windows-still-marked.md#the-seven-seeds-of-the-second-build). In the first, an exporter passed for several after the fault. Ignoring the overlaps of old batches did not help, and was taken back.

## The figures of 0.5.0

Four real nodes met five faults in each run: two kills, pauses of 4 and 25 s, and a clean stop. Each sender posted random events to one node over HTTP, and retried every 100 ms. Other work shared the processors.
There was one run for each row, so the sample is small, and it has no exporters.

| Senders | Short windows | Of those, unmarked | Whole windows | Of those, marked |
|---|--:|--:|--:|--:|
| 8 with watermarks, 50 events a second each | 6 | 0 | 23 | 0 |
| The same without watermarks | 9 | 0 | 21 | 0 |
| 20 without watermarks, one event a second each | 8 | 0 | 22 | 1 |

In the simulation, seeds 14000 to 14199 found [an unmarked window](../bugs/0.5/windows/burst-lacks-first-batches.md). After its fix, seeds 15000 to 15199 of both judges found none, and 891 short windows were marked.
Of 5,081 whole ones, 242 were marked within the judges' excuses, which include [two windows too many for sparse senders](../bugs/terms/sparse-senders-mark-takeover.md). One was marked beyond them, with seed 15100 and dense exporters, and was not traced.

## What it cannot know

Marked, meaning "not shown to be whole":

- A sender that ends within ten seconds before a fault, or during one. While a node is down, that can pause the alerts on changes for eleven minutes.
- A true fall of senders that share a name, while they are in doubt.
- An export that was refused and then retried in time, if it has over 1% of the window and [its source is shared or unknown](../bugs/0.5/spans/retried-export-marks-windows.md).
- A fall of over a tenth in a sender that [was held up](../bugs/0.5/windows/paused-node-overflow-unmarked.md).
- [Sparse senders](../bugs/terms/sparse-senders-mark-takeover.md), until each has had an event after a fault began or ended.
- A sender in bursts whose rhythm is not yet known.

Not marked:

- A lack that other traffic hides, among [senders that share a name or have none](../bugs/0.6/windows/shared-name-excused.md#what-remains).
- A sender that no running node has taken a batch from. A handshake says nothing of how many events wait behind it.
- One that still backs off a minute after the cluster is well, or as long after a longer absence as that had lasted.
- A [surge](../bugs/0.5/windows/surge-owes-too-little.md) that begins after its sender was cut off, and the first few events of [a sparse sender](../bugs/0.5/windows/quiet-senders-mark-windows.md).
- One that is late or cut off while the cluster is well, and that no node sees trying. With watermarks it marks two windows, which is not long if windows are short.
  So it is when answers are lost, and the sender waits 10 s before it tries again. With windows of 2 s, 5 of 15 short ones were unmarked on real nodes.

## The torture's judge

Its first form passed all eleven cases of `TortureIT` once, and then failed two on a crowded machine. It had two faults of its own.

- It called a marked window whole, since it left out the torture's odd senders. Those misdate, spoil and abandon batches on purpose, and the window had 4% fewer events than its neighbours.
  A window is now whole only if they had at most 0.5% of its events moved out of it. At first one such event excused a mark, which [a review](../reviews/review-of-tests-and-proofs-0-5.md) found too weak.
- It demanded a mark for events that broke their sender's own watermark. A window lacked 20% unmarked, while the load caught up at 820,000 events a second.
  We take it that the load was recording late, but that record cannot show it. We counted such events apart for a while. A review found that this eased the judge for a cause that was never shown, so they count again.
