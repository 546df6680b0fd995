# A node that was out of touch passed the time of an outage as complete

Status: fixed in 0.6. A node whose next result is overdue asks the publisher for the latest window, and lists the range as cut short if it gets no answer.

A tester cut one node off, and had the others publish a backlog. Half a minute later that node still passed `complete_only`, with 0 late events and `late_events_exact` true.
For about 0.3 s after a restart, a node did the same for a restored range. Both searched for late events only up to the latest window that they knew.
That had been accepted so that ranges work without a quorum. But a node that cannot be sure must not give a stale answer.

| Option | Verdict |
|---|---|
| Ask the publisher for every range. | Each proof costs a vote, and every cached answer would wait for one. |
| Answer 503 if the publisher cannot be asked. | The range's own counts are still right, and are wanted most during an incident. |
| Ask only if the next window ended over a second ago. Without an answer, treat the later windows as unreadable. | Chosen. `complete_only` refuses, and other readers get the counts. |

A range that ends over a day before the node's latest window is settled, and needs no asking. Queries follow the same rule. With `dated=event` they get 503 instead, as replays do, since events could be left out.

The cost: while no publisher can prove itself, a range of the last day waits up to 2.5 s and is listed as cut short.
The limit: by the cluster's clock, an answer can still miss a window for one second after that window's end.

`StaleRangeScenariosTest` shows the three kinds of answer.
