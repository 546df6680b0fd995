# An export counted twice through nodes with different `[otlp]` settings

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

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

That left metadata which is restored from before a change. It has forgotten the decision, while the groups' logs still have the spans, so the nodes decided that time anew and a retry counted again.
So each extension is now decided by the owner of group 0, in that group's log, which is no older than the spans. A node uses it only once the metadata has it too, and the metadata takes only a schedule that continues its own.
After a restore, the first export that goes beyond the restored schedule fetches the rest from the log. If the log has lost a decision to `give-up`, it goes on from the metadata's.

A copy in each node's folder was weighed and not built, since the one node that knows a decision may be down when another decides.
To ask the log only when the attributes change would miss a restore that takes the nodes' files back too.

Leaving the attributes out of a span's fingerprint would not have helped, since the retry goes to another group. A change at a fixed time in the future would have had to wait a day, because spans may be dated that far ahead.

## Cost

- A change takes effect up to five minutes after most nodes have it. One span that is dated ahead delays it until that span's time, which is a day at most.
- While spans flow, the metadata gets one write every two and a half minutes. The first export after a pause waits for it. If the metadata is out of reach, exports get 503 after two and a half to five minutes, or at once after a pause.
- That write first needs an entry in the log of group 0. While that group is out of reach or its disks are full, all exports get 503 after the same times, whatever their own groups. A node waits five seconds for a takeover.
- Neither wait breaks a promise. Receipts must go on while one node is at fault (P60), which leaves the voters a quorum and group 0 an owner, and exports resume by themselves when a larger fault ends (P59).
- A group's log has a new kind of entry, its checkpoint a new item, and the nodes a new request, `ExtendAttributes`.
- The schedule keeps 16 periods, and older spans are rejected. The guidance has a new field.

## Test

`SpanAttributeScenariosTest` retries spans across a rolling change, with crashes and stale views. `OpenTelemetryIT.spansCountOnceThoughAllNodesRestartWithOtherAttributes` and `OddFileIT` use real nodes.
`TracesTest.anExportKeepsItsNameWhenTheAttributesAreChanged` holds the reader to the schedule.
`SpanAttributeScenariosTest.aSpanCountsOnceThoughTheMetadataIsRestoredFromBeforeTheChange` and `aSpanCountsOnceThoughTheMetadataAndTheNodesFilesAreRestoredFromBeforeTheChange` each counted a span twice before the log decided.
`theMetadataOverrulesALogThatHasLostADecision` covers the other direction.

## Review

Someone who did not write the fix found that [a sender could move the schedule's end without limit](sender-freezes-span-attributes.md), mended that, and showed the double count after a restore, which led to the decision in the log.
Stale views, lost answers and an outage of the voters were only read: they give 503, and no second reading of a saved span.

A third engineer restored an external ZooKeeper under real nodes from before a change. The retry got 503 and then 200, and the span was in the replay once. They found that [one bad link stopped all of a node's exports](bad-link-stops-all-exports.md), and mended that.
Trimming and `give-up` were only read. A decision is lost only if group 0's entries are given up and the metadata is restored too.
