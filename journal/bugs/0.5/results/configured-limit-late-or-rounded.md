# A configured limit for "slow" came late, or was rounded

Status: fixed. Found by an outside test of the answers.

- A new region had no `slow_us` in its first three windows, although `slow."*"` was set. Groups heard of limits only from the publisher, which plans them for the regions that it has seen.
  A group now takes its node's setting for a region without a plan. The limit is in the log as before, so replays agree, also on 0.4.0.
- `slow."*" = "0.4ms"` gave a `slow_us` of 0, since every duration was rounded to milliseconds. A duration that is no whole number of them is now refused, with its key.
  Keeping the microseconds would have changed `slow_ms` in the status, which programs read.

The cost is that a node with such a value no longer starts until it is corrected.

`SuspectScenariosTest.aConfiguredLimitHoldsFromARegionsFirstWindow` and a case of `DurationsTest.refusesAnythingElse` failed before.
