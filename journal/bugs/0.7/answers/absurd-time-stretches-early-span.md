# Two misdated batches in one window left every later objective unproven

Status: fixed in 0.7. Events that are dated over ten years off belong to no range.

An outside test of [the new bounds](../../../decisions/history/doubt-once.md) found it. One sender gave 1,000 events their time in microseconds, and another was eight seconds early. Every later range then had 0 to 1,001 bad.

**Cause.** A summary keeps one span for all its early events, here up to the year 59,000. Times in seconds did the same to the span of late ones, back to 1970.

**Fix.** Such events are counted as late events of one window that no range has. So they are foreign where they count, and widen nothing else. The form of the summaries stays, and 0.6 reads them alike. `slo show` now says when such events widen its bounds.

**Cost.** `dated=event` does not find them in a range of their nominal time. A clock that is off by less than ten years still shares its span with the other strays of its window, and so does whatever 0.6 has recorded.

**Test.** `LateRangesTest.eventsOfAnAbsurdTimeWidenNoOtherRange`.
