# `cut_short` follows from recorded facts

Status: in force. A window is marked when senders with over 1% of the recent events have not affirmed it, and nothing estimates a sender's habits.

## The problem

[The rule of 0.5.0](../../superseded/cut-short-by-one-rule.md) estimated what each sender owed from its usual rate, pauses, delay and surges. It had 1,395 lines, and each round of tests found new wrong marks in both directions.
An outside review of 0.5.0 showed why that cannot end. Without watermarks, an idle sender and one that backs off send the same nothing. So "no short window is unmarked" and "a takeover marks nothing" contradict each other.

We keep the first promise. The field now means *not shown to be complete*. [The reference](../../../docs/reference/api.md#when-a-window-is-cut-short) has the rule.

## The options

Early measurements, from that review's 144 simulated runs:

| Windows | The old rule, with a watermark kept for each window | Facts alone |
|---|--:|--:|
| Short, and unmarked | 0 of 371 | 0 of 372 |
| Complete but marked, with watermarks | 1 of 296 | 1 of 296 |
| Likewise without watermarks, and no fault | 0 of 44 | 0 of 44 |
| Likewise without watermarks, around faults | 88 of 1,557 | 1,167 of 1,558 |

The last row is the price. The old rule passed these runs, but missed short windows on real nodes whenever a sender's habit was one that it did not model.

## The facts

| Fact | Where | What it fixes by itself |
|---|---|---|
| Each gap in a session's numbers, with the windows from the watermark before it to the last event after it | `Gap`, `Progress` | A later window's missing batch no longer marks or holds an earlier one, and a window between two gaps is affirmed. |
| A number that was settled without its batch stays a gap | `Gap` | A client that dropped events does not affirm that time. |
| The number of events that undercut an earlier watermark | `Progress` | [A sender that falls behind its watermarks](../../bugs/0.6/windows/lagging-sender-unmarked.md). |
| A silent session stays on the roster for a minute without faults | `Roster` | Lost answers with short windows, and [sessions that marked windows for ever](../../bugs/0.6/windows/ended-sessions-mark-windows.md). |
| The last fault, refusal and repeated batch | `Shortfalls`, `Roster` | Shared names, bursts, jobs and sparse senders need no rule of their own. |
| A checkpoint of format 8 or 9 has no roster | `Shortfalls` | Its live senders enter the roster, and what its last seal lacked counts for a minute. |

## Where we departed from the review's sketch

- **A node that is away is a fault for all senders without watermarks,** for up to ten minutes. The sketch counted only those that were silent. A stranded worker whose name others keep using is not silent, so it passed after the first minute.
  The cost is that a node which stays down marks eleven minutes of windows for exporters, where the sketch marked one.
- **Gaps, in place of a map of waiting watermarks.** A session without gaps then costs nothing more, and a gap also knows its last window. Each is charged 80 bytes.
- **Undercutting events are counted, and count towards the 1%.** To call the whole session unaffirmed for one such event would mark most healthy windows, since a client learns its lag only by being wrong about it. That is reasoning, and was not built.
  A batch's head cannot tell one straggler from a lag, so the owner reads the times of a batch whose earliest event undercuts. A replay has only heads, and counts the whole batch or one event.
- **A refusal or a repeat concerns only its own source.** Otherwise one sender that is over its limit would mark every other. A repeat within a second of a new batch is no sign of waiting. The simulation's senders repeat 15% of their batches without any fault.
- **A backlog prolongs the fault.** A sender that needs over a minute to catch up would otherwise leave short windows unmarked.
- **A sender that is always refused always marks.** The old rule excused it after ten minutes, but its events are really missing.

## What failed

- **Every takeover counted as a fault,** so that no doubt had to pass between owners. But logs move back some seconds after a node returns, and the marks outlasted the fault's minute in 5 of 44 simulated runs. A planned move in a healthy cluster would have marked a minute too.
- **Any batch that a node held for 300 ms counted for a minute,** as in the sketch. The simulation passed. On real nodes, cold processes hold their first batches that long, and [a new cluster's first windows were marked](../../bugs/0.6/windows/new-cluster-marks-windows.md). Such a wait now marks only the window that it holds up.
- **An exporter became punctual at any seal without a fault.** While windows wait behind a backlog, even a sender that is always late keeps up with them, and it then held further windows. One seed of `ExportScenariosTest` found that. Only a seal that is on time now makes it punctual. This came after all the runs below.
- **A guess about a failing scenario.** A window closed too early for a sender without watermarks in 1 of 24 salts, before and after the change that exposed it. We first took it that an old batch had made the sender pass for being back. A trace showed that its newest batch had overtaken its backlog. A gap in its numbers now keeps the window waiting.

## Beside 0.5.0

Seals and messages are unchanged. Until the upgrade is finalized, checkpoints keep the old forms. `Format10Roster` gives 0.5.0 the habits of a steady sender with a shared name, so that it marks whenever such a sender is in doubt and its count is low.
A session's gaps then shrink to one, and its undercutting events are counted afresh by a new owner. The clients keep an unused number unsettled for a minute, so both releases see it as a missing batch.

## What no rule can mark

In each case the cluster sees exactly what it sees in a run whose window is complete, and which is promised to be unmarked.

| The window is short because | The run that looks the same |
|---|---|
| a sender that no running node has heard of began at a failed node, or has not sent its first batch yet | one without that sender |
| a sender without watermarks is late in a healthy cluster | one in which it is idle |
| a sender is still silent a minute after the cluster is healthy again, or eleven minutes after a node was lost | one in which it has ended |
| a watermark is false, and no event has undercut it yet, or events were dropped without a gap | one in which the watermark is true |

We tried to break these arguments. One case gave way: a new session's first batch that enters a silent link just before the end. A running node has that batch, so it was merely costly. The node now announces a first batch at once, both directly and through a third node.

## The figures

On real nodes, [no short window of 101 was unmarked](../../../docs/benchmarks/cut-short.md). Of the complete ones, none of 116 was marked with watermarks, and 92 of 114 without.
[The script](../../measurements/cut-short-on-real-nodes.py) ran once for each row. The run with watermarks and six faults, and the upgrade without watermarks, came before the change for short waits.
The first run of six faults without watermarks came before it too. It marked all 16 short windows and 82 of 92 complete ones, among them the five before any fault. After the change it marked only the very first of those five.

In the simulation, seeds 62000 to 62199 were new to both judges, and all passed. So had 61000 to 61199 with the first build, and so did 64000 to 64199 after the last change to the rule.

| Senders | Short and unmarked | Short and marked | Complete and unmarked | Complete, and marked in or after a fault | Complete, and marked next to a missing batch |
|---|--:|--:|--:|--:|--:|
| Steady, two in five with watermarks | 0 | 307 | 2,126 | 1,434 | 5 |
| Uneven, without watermarks, beside a node that stays down | 0 | 508 | 1,340 | 3,723 | 0 |

The CPU cost was not measured.
