# An exporter wrote gaps by a message's last words, and crawled through empty windows

Status: fixed in 0.7. A 410 has a code, and empty runs are skipped.

## How it showed

A review of the design found that "have expired" at the end of a message decided whether all earlier windows were a gap, and that any 410 made one, also a proxy's. An outside test saw a false gap after 12 hours down: the empty windows expired while they were asked for one by one.

## Cause

Refusals had no code. Each window cost two requests for each group.

## Fix

The field `gone` of a 410. `WindowSearch` finds the end of an expired or empty run by doubling steps. [The decision](../../../decisions/history/archive-from-facts.md) has more.

## Cost

Beside only nodes of 0.6.0, a gap is asked for window by window. `not_in_result` no longer names windows without events.

## Test

`ClusterSourceTest`, and `ExporterTest.theEmptyWindowsOfALongOutageAreSkippedQuickly` and `besideNodesThatStateNoReasonOnlyTheWindowsThatTheyRefuseAreGaps`.
