# Early events in a partial window gave a false `met`

Status: fixed in 0.7. The publisher notes the early events of a partial window too.

An outside test of [the new bounds](../../../decisions/history/doubt-once.md) found it. Two hundred early failures were saved in a window that was published without shards. Their own window was `met`, with no request.

**Cause.** It was a choice: a request that is saved before a range did not happen in it. But `dated=event` counts it there, and recorded early events widened the bounds already.

**Fix.** Scans report early events, and the publisher stores their number and span. Until then, a recent partial window leaves the day after it unproven.

**Cost.** A window that cannot be read, or only by a node of 0.6, does so for one to two days. A lost window still hides no early events.

**Test.** `HiddenLateScenariosTest`, and `AnswerPropertiesTest`.
