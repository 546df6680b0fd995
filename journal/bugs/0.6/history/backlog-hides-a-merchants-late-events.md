# A merchant's backlog hid that its own events came late

Status: fixed in 0.6. Events that were redated into a point no longer count as the merchant's events on time.

A tester redated 6,000 events of one merchant into a window. Of the merchant's 100 events of that window itself, 50 came late, as in the last window of any outage.
Its history passed `complete_only`, while the rollup and the query gave 409. The bounds were right.

The history took the merchant's whole count in the window as its events on time, so the 50 were under 1%.
Rollups, series and reports judge by all events less the redated ones, and a query goes by each event's own window. None of them had the fault.

A summary names only some merchants of its redated events, and a count has bounds. So a merchant's events on time have bounds too, and there are three cases:

| The merchant's late events | The point |
|---|---|
| are over 1% even of the upper bound | is listed |
| are known exactly, and are none, or not over 1% of the lower bound in a single window | passes |
| are neither | is judged by all events, and its `upper` covers the late ones |

The tester proposed to list a window whenever the lower bound allows 1%. That was not built. An unlisted merchant's lower bound is 0, so one straggler would refuse its history.
So would one sender with a fast clock, whose redated events have no names.

`LateRangesTest` has a named backlog, an unnamed one, another merchant's, and a point of eight windows.
