# One retried export holds a later window for three seconds

Status: fixed.

Found by a sweep of the scenarios with other random numbers. Seconds after an outage, when results were on time again, a window waited up to 3 s beyond its grace. `ExportScenariosTest` took that for a lack of progress.

## Cause

Two things counted as the arrival of a backlog:

- Spans that had been saved long before, if they came again beside a new one. The rule was told the times of the whole batch.
- One export of a window that had closed, though its exporter had since sent later events.

## Fix

Only a batch's new spans count. They hold no window that began after the trouble, if their own windows have closed and their exporter is past them.

## Cost

Exporters that share a name look like one. If one has caught up, a later window no longer waits for the other while that sends events of closed windows. This was not measured.

## Test

Both tests of `StragglerScenariosTest` failed with 6 of 6 salts before, and passed with 3 of 3 after.
With salts 101 to 106, 8 of the 720 random cases of `ExportScenariosTest` failed in this way before, and none after. [A few others still fail](../../open/scenarios-depend-on-their-seed.md#a-sweep-of-all-scenarios).
