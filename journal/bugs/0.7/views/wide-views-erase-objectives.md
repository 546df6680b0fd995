# Wide views made objectives and all other views lose their windows

Status: fixed in 0.7. Under pressure a view gets wider bounds, and no budget drops one.

Two outside tests, of limits and of answers, found it with plain use on the default heap. Beside eight views by merchant, at 40,000 events a second, an objective of one row had 62,000 of 1,200,000 events, and was `unproven` for its whole period.

## Cause

All views of a group's window shared one recorder, in which each could take 4 to 20 MB. Once their sum passed 4% of the heap, the replay failed, and the fold took that failure for expired events. On a `small` node the built-in view alone could pass the limit, and so could a takeover's replay of what the owner had recorded in its larger share.
The same mistake was in two more places: a reply, and a stored entry, left out their largest views to stay within their sizes.

## Fix

A recorder has a room. Beyond it the largest view drops its lightest rows, and views that would crowd each other are replayed in turns. Merges, replies and entries shrink in the same way, and never cut an objective. Memory that cannot be borrowed means another try. [The decision](../../../decisions/history/views-without-gaps.md) has the design.

## Cost

Where a view used to be missing it now has wider bounds. A `small` node makes two views in each pass over the log.

## Tests

`ViewLagScenariosTest.manyWideViewsOnASmallHeapCostNoViewAWindow`, `ViewLimitsTest.wideViewsKeepToTheirRoomAndCostTheOthersNothing` and `summariesThatAreTooLargeLoseLightRowsAndNeverAWindowOrAListedMerchant`, and `ViewPropertiesTest.boundsHoldInAnyRoom`.
