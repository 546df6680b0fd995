# A sender's steady lag passed for a shrinking backlog

Status: fixed in 0.6. A backlog shrinks only if its events also arrive younger.

Seed 933 of the simulation failed with `PROGRESS`: nine seconds after an outage, results were still 2.4 s late. None was wrong.

One sender's events all came about 1.85 s after their time. A window that began after the trouble passes its wait on only if its last late event came a tenth sooner than the one before.
But a sparse sender's last event may lie anywhere in the window. Here it came 1,200 ms after the grace instead of 1,344 ms, with the same lag, and four more windows were held.

The age of a window's oldest late event must now fall by that tenth too.

The first form took the earlier window's age as it was. A window can be held by the events of older ones, so that cut short real backlogs, such as one that had gone from 1,361 ms to 300 ms. The age now counts as at least the time for which the window was held.
A print at each decision that the change reverses showed 14 in the 2,000 seeds and `ExportScenariosTest` together, and one each in `OldEventsScenariosTest` and `LateSenderScenariosTest`. All of those pass.

A real backlog that meets an event older than any before now ends its hold sooner, and the rest of it is redated. How often that happens was not measured.

Seed 933 holds the case. A [unit test](steady-lag-passes-for-a-backlog.patch) of both sides passes, but came after the code was frozen, and is not applied.
