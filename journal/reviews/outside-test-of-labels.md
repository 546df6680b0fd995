# An outside test of labels

Status: a review. Someone who built none of it worked from the guide. Both goals were met, no bound or verdict was false, and two faults were fixed.

All ran on one crowded machine, on the build from before the two fixes unless it says otherwise. So the times of requests are rough.

## A service, its deploy and its declines

A small HTTP service in Python recorded through four clients to three nodes with default settings. It had about 300 requests a second, which swung by a third, and 24 endpoints of uneven size.
It had two versions, five card networks, three wallets and three currencies. Latencies were drawn, log-normal with 1.5% outliers, so that the machine's noise was no incident. Each case ran once.

| What happened | View | Named after | As |
|---|---|--:|---|
| 30 minutes of ordinary traffic | none | never | no change of any kind |
| A deploy took two endpoints from 60 to 360 ms. They had 107 and 28 requests in a window | none | 22.8 s | `label_slow` for both, and nothing else |
| A wallet's declines, sent as failures, went from 5 to 40% | not needed | 15.5 s | `label_failing wallet=applepay` |
| The second largest network's declines, sent as status 402, went from 5 to 40% | one, 144 s old | 15.5 s | `label_surged network=mastercard,status=402` |
| The same for a network with 8 declines in a usual window | the same | 15.4 s | `label_surged network=amex,status=402` |

The events and amounts of all 70 listed findings matched the service's own log of 659,000 requests exactly. Adding the view raised nothing. The deploy's findings ended 27 and 36 s after the rollback.

The time depends on where in a window a fault begins, since a finding comes with the result after its own. The deploy began 2.5 s before a window's end, and the declines about 5 s before.

Over half an hour of that traffic, a breakdown took 15 to 33 ms from the view, and 165 to 247 ms from the events. A query took 131 to 228 ms.

## Faults

**Wide labels pushed small ones out.** With five labels of 1,000 values or more, and latencies up to 2^40, `by=network` had no rows, although it has three values. Its bounds held, at 0 to 120,000.
The built-in view had passed its 16 MiB, which only the proof stated, and dropped whole tables. Now the 32 most used keys share the room, and the largest give up their lightest rows.
The same flood then left `network` and `version` exact. The price is that a wide label that was exact by luck now has bounds too: 503 of its 1,024 rows were listed, and the others had at most 116 events.
An equal share for every key was not built, because thousands of stray keys would then leave 8 KiB to each real one.

`ViewLimitsTest` shows it. Its first draft capped the whole recorder at a guessed 17 MiB, and failed at 17.4, since the recorder also holds the newest counts. It now holds the tables to their stated 16 MiB.

**Bystanders came before the cause.** Findings went by their events. So the wallet came third, after a version and an endpoint, and in `LabelFindingsTest` a slow pool stood behind the version, the status and the larger networks, in a list that ends at 20.
Slow findings now go by their percentile first, since only the cause's median moves. Failing ones go by events times the square of the rise. The bystanders are still listed. This order was tested on generated windows only.

## What held

A second cluster had windows of 2 s, and kept events for 4 minutes. Two HTTP senders wrote down each event with the window that its receipt gave.

| Tried | Seen |
|---|---|
| 43 odd or bad JSON batches; Python, Node, Java, CSV and OTLP | Good labels came back exactly, and bad ones were reported and cost no event. A body that is not UTF-8, or half a surrogate pair in a key, gets 400 as bad JSON. |
| Markup, escape codes and formulas as values | They stay text in `breakdown`, its CSV and `top`. That CSV also puts an apostrophe before a value such as `1`. Replays are raw, as the reference says. |
| 120,000 events with request ids, up to 10,000 values, 300 keys, 100 units and amounts of 2^48 − 1 | Every row's bounds held, from views and from scans. Where a key was dropped, `events` is only a lower bound. |
| Two kills and a pause of the publisher, a kill and a pause of an owner, and a kill of all, with views changed around each | Six breakdowns, three objectives and the replay matched after each. No view lacked a window. |
| An objective changed and changed back; a new list of merchants | The gaps were named, and the verdict was `unproven`. |
| An incident across a kill of the publisher, and then of all | Its findings kept their `since`. |
| Expired events | 410, or a named gap, with the view that would have kept the answer. |
| A backup, restored to a secured cluster with other shards | Objectives and three breakdowns were the same. Two more, which included the flood, differed in their rows, and were not compared with the record. [Such answers are both true](../measurements/restored-breakdowns.md). |
| 14 requests, with no token and with each of four | Scopes are as documented. A scan needs `replay`, in a series too. |

## Where the guide was silent

It now says each of these.

- A label named `region`, `merchant` or `source` is saved, but no question can reach it.
- A slow value that comes only in bursts is new each time, and was listed in three bursts of three.
- With senders that have no watermarks, each failure of a node marked over a minute as cut short, though nothing was lost. Any range over it stays `unproven`. So the fault runs checked the objectives' counts, but hardly a verdict.
- `slo set` replaces the whole definition, and a trailing space in a list of merchants is part of the name.
- A new cluster lacks its objectives until the restore. That is by reading.

## Not traced, and not tried

After the flood, a new endpoint that took 9 s raised nothing under its key, while the same events did under two other keys and in a declared view. The guess is that the flood's latencies had become that key's usual. [That was so, and is fixed](../bugs/0.6/history/flood-becomes-usual-latency.md).

Not tried: a day or a month of history, the dashboard, the Kafka bridge, the servlet filter, the alert rules, a half-upgraded cluster, and high rates.
