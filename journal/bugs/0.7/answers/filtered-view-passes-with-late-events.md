# `complete_only` passed a view's answer that lacked five sixths of its events

Status: fixed in 0.7. A view's answer is judged by the events that it has counted.

An outside test of [the new bounds](../../../decisions/history/doubt-once.md) found it. Fifty of a rare endpoint's 60 events came late, which was 0.5% of the window. A scan gave 409, and the view 200.

**Cause.** The view kept the marks that were judged by all events.

**Fix.** A view cannot tell which late events pass its filter, so all that count after the range are held against its own count.

**Cost.** A rare value's range is cut short by a few late events of others. `from_events=true` decides it while the events last.

**Test.** `ViewChoiceTest.lateEventsThatMayPassAFilterCutItsFewEventsShort`.
