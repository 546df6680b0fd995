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

No new message was needed. The cluster already decides the spans' attributes for five minutes ahead before it saves any span, and every node watches that schedule. Until a day after its end, `Context.graceMs` is at least `otlp.grace`,
and `partial_after` grows by as much. Everything that depends on the grace follows, as if an operator had raised it.

At first the wait ended with the schedule, 2.5 to 5 minutes after the last span. That needed no constant, and a single trial span did little harm. An outside test then left a service idle for 310 s,
and its next window had 0 of 30 spans, unmarked. Waiting for ever once any span has come would close that, but one trial would then slow a cluster for life. A day covers a service that is idle at night.

## What it costs

- Results of a cluster that takes spans come 6 s after their window's end. Whoever exports more often lowers `otlp.grace`.
- One span has that effect for a day, and a span that is dated ahead for up to two. `otlp.grace = "0s"` ends it.
- A cluster's first spans, and the first after a day without any, can still be redated. Ranges then show them in `late_events`.
- It begins with format 11, since a publisher of 0.5.0 would not allow for the wait.
