# Events without any of a view's keys took one of its rows

Status: fixed in 0.7. That row does not count toward the limit.

An outside test of answers gave a view exactly 1,024 rows of one event each, and five events without labels. The answer had no row, and "0 to 1,024" events.

## Cause

Those events have a row, for the view's totals, which no breakdown lists. It was the 1,025th, and the cut that followed dropped all rows of one event.

## Fix and cost

A cut does not count that row. A table may have one more.

## Tests

`ViewLimitsTest.eventsWithoutAnyOfAViewsKeysTakeNoRow`.
