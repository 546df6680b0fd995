# `complete_only` accepted the time of an outage

Status: fixed in 0.6. Ranges count their late events, and list a window of which over 1% came late.

A sender was cut off from a healthy cluster for a minute, and then delivered all its events. Only the first windows were marked, since a silent sender is not awaited for ever.
For the others, a merchant's history with `complete_only` gave 200 and the bounds 0..0, though 2,870 events of that time were saved. The guide recommended that option for billing.

Ranges repeated what each window knew at its close, and nothing later. [The decision](../../../decisions/history/late-events.md) has the fix and its cost. `LateEventsIT` shows it on real nodes.
