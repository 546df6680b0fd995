# An export counted twice through nodes with different `[otlp]` settings

Status: partly fixed.

## How it showed

It was found by going through every setting, and asking what one node's file could decide with it. Two nodes had different values of `source_attribute`.
One export was sent through each, as a retry is, and its span counted twice. The same happened to a retry across a deliberate change of all nodes.

## Cause

Each node made events of the spans by the attributes of the moment. They pick a span's group, and only that group knows that it has saved the span.

## Fix

At first every node used the attributes that most members with the role `ingest` have. That left the moment at which the majority turns.

Now the attributes are a function of the span's own end time. The metadata holds an `AttributeSchedule`: some periods, and a time below which all is decided. It changes only by compare-and-set, and only by growing at its end, with the majority's attributes.
A node reads an export by the schedule as it would extend it, and saves nothing until the stored schedule covers the export's latest span and agrees. Otherwise it answers 503.
So all tries of a span that are ever saved were read alike, whatever the nodes' clocks and views say.

Leaving the attributes out of a span's fingerprint would not have helped, since the retry goes to another group. A change at a fixed time in the future would have had to wait a day, because spans may be dated that far ahead.

## Cost

- A change takes effect up to five minutes after most nodes have it. One span that is dated ahead delays it until that span's time, which is a day at most.
- While spans flow, the metadata gets one write every two and a half minutes. The first export after a pause waits for it. If the metadata is out of reach, exports get 503 after two and a half to five minutes, or at once after a pause.
- The schedule keeps 16 periods, and older spans are rejected. The guidance has a new field.

## What is left

Metadata that is restored from before a change has forgotten when that change took effect. The nodes then decide the time since the backup anew, by the new attributes.
A span of that time which was saved by the old ones counts again if it is sent again (P80).

No fix was built. Rejecting all spans from before a restore would cost every exporter its backlog, and miss those that were dated ahead. What is left to try is a copy of the schedule outside the metadata, in the nodes' folders or in a log.

## Test

`SpanAttributeScenariosTest` retries spans across a rolling change, with crashes and stale views. `OpenTelemetryIT.spansCountOnceThoughAllNodesRestartWithOtherAttributes` and `OddFileIT` use real nodes.
`TracesTest.anExportKeepsItsNameWhenTheAttributesAreChanged` holds the reader to the schedule.
`SpanAttributeScenariosTest.aSpanCountsOnceThoughTheMetadataIsRestoredFromBeforeTheChange` shows what is left, and is expected to fail.

## Review

Someone who did not write the fix found that [a sender could move the schedule's end without limit](bug-sender-freezes-span-attributes.md), mended that, and showed the double count after a restore.
Stale views, lost answers and an outage of the voters were only read: they give 503, and no second reading of a saved span.
