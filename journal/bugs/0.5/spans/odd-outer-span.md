# An odd outer span cost its request, and a resource overruled an inner span

Status: fixed. Found by [an outside check of edge cases](../../../../audit/checks/2027-01-08-edges.md).

## How it showed

A request was lost if its outer span had no end or a bad merchant, or if its two spans were each other's parents. And if the inner span named one merchant or region and the resource another, the resource's counted.

## Cause

A span was marked as nested before anyone knew whether the one around it could count. A borrowed name came last, though that inner span by itself would have put its own name first.

## Fix

Only a span that can count takes others in. Any other is passed through like an internal span, and a circle is cut where it closes. An inner span's name now comes before the resource's.
The fingerprint keeps the resource's name, so that a retry is known in any company, and across the upgrade.

## Cost

Where both name one, a request now counts under another merchant or region than in 0.4.

## Test

`ExportTest.aRequestCountsThoughItsOuterSpanIsOdd` and `aNestedSpansRegionComesBeforeThatOfTheResource`. All four cases failed before.
