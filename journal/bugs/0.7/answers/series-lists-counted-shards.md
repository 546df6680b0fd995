# A series with `where` listed shards as missing whose events it had counted

Status: fixed in 0.7. A series takes the gaps of its points from those points alone.

An outside test of earlier leads found it. It was `partial` without 128 shards, and its one point was `complete` with all 160 events.

**Cause.** It began with the gaps of the published results, although a scan reads what those lacked.

**Fix.** A scanned series no longer reads the range's summaries. It only cuts the range into points. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** None. Points whose events have all expired are left out, as the reference says.

**Test.** `SeriesTest`.
