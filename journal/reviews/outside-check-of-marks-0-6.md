# An outside check of marks, late events and spans

Status: a review. A tester who wrote none of the code found six faults in a build shortly before 0.6.0 (c22a1f74), and no lost event.

It used real nodes, one or three to a cluster, on four cores of a very busy host. Windows lasted 1 to 10 s. Every run recorded what it sent, and judged the answers by that or by the receipts.
This page says what that build did. It does not track the fixes.

## The finds

Each has a control, which is the same run without the trigger. Every control passed.

| What went wrong | Trigger | Seen | Cause |
|---|---|---|---|
| A node gave 200 to `complete_only`, with `late_events` 0 and exact, 30 s after the outage's backlog was published. The others gave 409. | It was cut off from the others. | 2 of 2 | A range looks ahead only to the latest window that its node knows, and does not confirm that. |
| The same for a restored range, for up to 0.3 s, on a node that was ready. | The node restarted. | 4 of 4 restarts in one run | The same, by reading. |
| A merchant's history passed `complete_only`, though half of its events of that window came late. | Its backlog was redated into that window. | 2 of 2 | `LateTally` took all that counts in the window to be on time. |
| A restored window had `late_events` 0 and exact, where 1,000 have receipts. It was rightly marked. | The old cluster got the backlog after the new one began. | 2 of 2 | `Lookahead` ignored the restore's marks when it decided `exact`. |
| Seven windows in a row lacked half of their events, unmarked. No term covered it. | A client with under 1% of the traffic was cut off, and then got half of it. | 3 of 3 | By design, a sender weighs as much as its past windows. |
| A window had 0 of its 30 spans, unmarked, with default settings. | A service that exports every 5 s had no requests for 310 s. | 2 of 2 | `otlp.grace` lapses a few minutes after the last span. A cluster's first window with spans lacks them too. |

Smaller points:

- A merchant's `upper` lacks late events that count in a partial window, or in one from before the finalizing. `late_events_exact` is then false, but the reference says that `upper` includes each late event.
- A query or replay with `dated=event` was `complete` with 1,904 of 1,906 events, and called a count certain that was too low. By its rule, it leaves out events from a fast clock once the earlier window in which they count has expired. This was seen once, at the edge of the retention.
- Once, a query of a restored window gave a `cut_short` whose `from` was one more than its `to`.

## Marks

A short window lacks over 1% of its events. Faults were aimed at a window's close. Each row is one run.

| Senders | Faults | Events | Windows | Short | Short and unmarked | Others that were marked |
|---|---|--:|--:|--:|--:|--:|
| The three libraries | 18 kills, pauses, cut links, lost answers, clean stops and restarts of all | 93,705 | 105 | 2 | 0 | 0 |
| The same | an upgrade from 0.5.0 by kills, five other faults, and the finalizing | 41,661 | 47 | 1 | 0 | 0 |
| The same | full buffers, late and paused applications, closes with a backlog, a failed close | 312,036 | 97 | 55 | 1 | 4 |
| The same | as before, with one node of 0.5.0 | 380,166 | 97 | 55 | 2 | 2 |
| HTTP with watermarks | unused numbers, also just before a kill of one or all nodes; a kill, a cut and a pause | 64,800 | 72 | 19 | 0 | 0 |
| HTTP without | a pause of 1.3 s, a clean restart, a cut | 85,500 | 95 | 3 | 0 | 65 |
| Exporters, every 5 s | the same | 85,500 | 95 | 1 | 0 | 73 |
| Exporters that regroup and repeat | a pause, a kill, a restart of all | 56,794 | 59 | 4 | 1 | 55 |

The libraries' three unmarked windows were each the first in which an application fell behind, which is a term. The exporters' one was the cluster's first with spans.
No takeover whose backlog arrived marked a window for senders with watermarks. Without watermarks, the marks ended about a minute after each single node's fault.

## Late events

For each random range, the rollup, series, a merchant's history, the report, the query, and the query and replay with `dated=event` were held against the receipts.

| Run | Events | Late | Ranges | Result |
|---|--:|--:|--:|---|
| Each node killed in turn, then all; then 5,000 late merchants over some 300 windows | 165,365 | 54,070 | 75 | All held. |
| A retention of 40 s | 140,813 | 851 | 40 | The second of the smaller points. |
| From 0.5.0, across the finalizing | 50,567 | 303 | 50 | Every exact answer held. Some others passed windows that were over 1% late, as the guide warns. |
| Partial results | 43,567 | 1,270 | 50 | Every exact answer held. |
| Backup and restore, without queries | 40,278 | 600 | 50 | Two of the finds. |

In the first run, ranges took a median of 10 to 16 ms, and 0.8 s at most. Queries took 0.2 to 0.5 s, and 2.9 s at most. Replays took 0.2 s, and 1.1 s at most.
The commands took 1.3 to 3.1 s, and the figures of `rollup` and `query --dated event` matched the receipts. Bad values of `dated`, and reversed ranges, got a clear 400.

## Spans

Nine shapes of request were sent: single and nested spans, with and without `flags`, and with the merchant on either span, both, or the resource.

- With this build, 42,691 requests were regrouped and repeated through three faults. Each counted as the guide's table says.
- 37,269 went through seven moves of a node between 0.5.0 and this build, the finalizing and a kill. None was lost, and every merchant's bounds held the true number of requests.
  191 requests that this build alone counts once counted twice, and were covered by doubtful events. It was not traced whether 0.5.0 alone does that.
- 960 single cases varied the shape, the cut and order of the first try and of the retry, and the release that got each. None was lost, and no retry of a whole request added an event.
  A request counted twice without doubt only if its spans lacked `flags` and came in separate exports, which is a term.

## One run that was set aside

In the first upgrade run, a paused node woke just before the script resumed it, and shut down as on a signal. The shell that had started the script ended in that second, which probably sent the signal.
The run was repeated with the same seed under a shell that waited, and is the second row above.

## Not reached

Real SDKs, a Collector, gRPC and protobuf; the Kafka bridge; events over a day late, and ranges that need the history; full disks and wrong clocks; more than three nodes; secured clusters; and rosters that are full.
