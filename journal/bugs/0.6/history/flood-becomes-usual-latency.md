# A flood of slow, rare values became a label's usual latency

Status: fixed in 0.6, before its release. A window that is provably slow no longer replaces the average of smaller ones.

[A tester](../../../reviews/outside-test-of-labels.md) flooded a label with rare values and latencies up to 2^40 µs. Afterwards a new endpoint that took 9 s raised no finding. No count or bound was wrong.

A new value is judged by what is usual for its key, which learns from all rows that show no change. Each row of the flood was too small to show one. An average rises by at most a fifth of itself in a window, with one exception:
the p99 of small windows errs low, so a window with four times their events and a higher percentile replaced it. A region never got there while it was slow, but a key is not judged as a whole.

That exception now holds only if the rise would not begin a finding. Not learning from such a window at all was not built, since a key whose traffic really has become slower would then never follow.

`LabelFindingsTest.aFloodOfRareSlowValuesDoesNotHideALaterSlowOne` failed before. On one real node, [flood.py](../../../measurements/restored-breakdowns/flood.py) named the slow endpoint only with the fix.
With 300 ordinary events a second in place of 100, the old build named it too. My first two runs showed no finding at all, because the script skipped sequence numbers, so that every window was cut short.

A flood in a key's first three windows still becomes its usual, since there is nothing to compare it with.
