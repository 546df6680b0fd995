# Waiting for OpenTelemetry's exporters

Status: in force. While the cluster takes spans, its grace is at least six seconds.

## The problem

OpenTelemetry's SDKs export every five seconds by default, and the default grace is 500 ms. So a quiet service lost about a fifth of its spans to the next window. No fault had happened, so nothing marked that window.
The guide of 0.5.0 said to raise the grace. An outside review of 0.5.0 called that a wrong answer under default settings.

## The options

All were judged by reasoning, except where a test is named.

| Option | Verdict |
|---|---|
| Mark every window of a group that has exporters | True, but the mark would say nothing. |
| Learn each exporter's delay | A guess about habits. A service with one request a minute shows a delay anywhere between 0 and 5 s. |
| Take an export's newest span for a watermark | False behind a Collector, which mixes and reorders. |
| Only a group with a live exporter waits | The publisher and the standbys would take that group for late in every window, and replay it. An exporter that has been idle for two windows is not live, so its group closes by the others' watermarks: `ExportDelayScenariosTest` fails that way with a span every 41 s. |
| Every group waits while the cluster takes spans | Chosen. The result waits for its slowest group anyway. |

No new message was needed. The cluster already decides the spans' attributes for five minutes ahead before it saves any span, and every node watches that schedule. While it reaches beyond the present, `Context.graceMs` is at least `otlp.grace`,
and `partial_after` grows by as much. Everything that depends on the grace follows, as if an operator had raised it.

## What it costs

- Results of a cluster that takes spans come 6 s after their window's end. Whoever exports more often lowers `otlp.grace`.
- One span has that effect for up to five minutes, and a span that is dated hours ahead for as many hours, up to a day.
- The first span after several minutes without any can still be redated. Ranges then show it in `late_events`.
- It begins with format 11, since a publisher of 0.5.0 would not allow for the wait.
