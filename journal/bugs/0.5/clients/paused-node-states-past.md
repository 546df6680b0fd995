# After a pause, a node stated the time from before it

Status: fixed.

## How it showed

Two outside tests found it, one of the clients and one of the voters. After a pause of 25 s, Python and Node clients that had just connected dated 19,801 events up to 22 s early.
After a pause of 60 s, `/v1/rollup?from=-30s&to=now` answered 200 and `complete` for windows that were a minute too old.

## Cause

A node leaves a pause out of its time until a quorum has answered its poll, and `mayBeBehind` says so. Only the groups asked. The greeting, `Magpie-Time`, times ago and `/metrics` used the time as it was.

## Fix

The API now gets the time only from `Backend.confirmedTimeMs`, which is empty during that doubt. A new binary connection, `time_only` and a time ago then get 503.
A stream begins without the header, and `/metrics` withdraws the result. Open connections go on, and so do reads by number or by date.

That costs availability for one poll after a pause of over a second, or for as long as the woken node reaches no quorum. Waiting for the poll would spare most of those refusals, and was not built: clients and commands retry a 503.
`lag_ms` in the status and its metric still go by the node's own time, so they can be too low meanwhile.

## Test

`HttpTest.aNodeThatMayBeBehindStatesItsTimeToNobody` and `BinaryTest.aNodeThatMayBeBehindGreetsNobodyButStillGivesReceipts`. Both failed without the fix.

What first showed the bug was run again on real processes, once, and no longer shows it.
