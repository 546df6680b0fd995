# After a restore, too low a count of late events was called exact

Status: fixed in 0.6. A range or a query that has a window which a restore has marked says that its `late_events` is a lower bound.

A tester sent a backlog of 1,000 events to the old cluster after the new one had begun, and then restored the old one's backup.
The window was rightly listed as cut short. But it had `late_events` 0 and `late_events_exact` true, since the restore's marks played no part in that field.

The marks do not say whether a window lacks late events or punctual ones, so both kinds now make the count inexact. Keeping the old cluster's counts in the plan would gain little, since `complete_only` refuses these windows anyway.

The same trial once gave a query a run of cut-short windows that ended before it began. That query had no kept windows, and `RangeSummary.within` cut a mark down to this empty range without dropping it.

`RestoreScenariosTest` shows both.
