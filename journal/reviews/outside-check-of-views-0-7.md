# An outside check of the new views

Status: its three bugs are fixed, and two limits stay open.

A tester who had not written the change ran real nodes on four cores of a machine with a load of 140 to 350. So rates were 2,000 to 7,000 events a second, and no speed was judged.

## Found

- [Smaller nodes](../bugs/0.7/views/smaller-readers.md) widened a label's answer, and could not read a narrow view beside wide ones.
- [A slow link](../bugs/0.7/views/slow-link-stalls-fold.md) kept a wide window from ever being folded.
- [A narrow view waits for wide ones](../bugs/open/narrow-view-waits-for-wide.md), which is open.

## What held, in one run each

- An upgrade from 0.6.0 under load with new views at each step, then finalizing, a kill and a pause of publishers, and a kill of all. All 312,000 events were there once.
- Kills and pauses of the publisher around the first objective and four new views. Each had every event from its first window, and a paused node's counter was exact.
- Two `small` nodes with 13 views, values of 120 bytes, 32 units and a request id. No node ended, and no window was lacking.
- The bounds on events, failures, sums and unlisted rows, in four runs. Percentiles were not checked.

## The changed tests

None was deleted. One new test had been given more time to catch up; its limit is back, and [the change behind it](../decisions/history/views-without-gaps.md#what-the-owner-still-records) is undone. `ViewJudge` is stricter on gaps and first windows.
In a view by request id it checks only the bounds on events, also in rows without that label; only a new scenario has such views. The planted bug, the model and the fuzzer's samples are as strict as before.

## Leads that are left

- A smaller publisher cannot fold the blocks of a larger one's entries of over 4 MB. Blocks, hours and trimming then stall, and only a debug line says so.
- [A lane waits for an absent group](../bugs/0.7/views/views-wait-for-absent-group.md). A failure that repeats in a fold holds it too, and the log names only the groups.
- A view that is removed and added again while its lane is behind lacks the windows that were folded in between.
- A definition whose second write fails stays listed with an unsettled first window, until it is set again.
- On a `small` node, twelve wide views took 3 s for each window, mostly for their rows. With windows of a second they may never catch up.
- Not tried on real nodes: hours and trimming in the declared lane, a restore, expiry, and high rates.

One more lead is fixed: the counters could skip windows of a new objective while the voters were slow, and now wait for confirmed definitions.
