# Later windows' views waited for a group that stayed away

Status: fixed in 0.7, from format 12 on. It came with the removal of the fold's timer, and was never released.

The developer who removed that timer found it by reading. If a result had counted a group, and that group's log could not be served before its views were folded, the lane stopped at that window. Later results came without the group, but their views waited. After `retention`, the healthy groups' events of those windows expired unfolded.

The same happened if the group had an owner, but no copy of the window's entries could be reached.

## Cause

A lane stores its windows in order, each as one entry that never changes. So it could only wait for the group, or lose it.

## Fix

The lane writes the debt to the voters, stores the window without the group, and goes on. Once the group is back, its part goes to a log of its own, and readers add it. [The decision](../../../decisions/history/late-view-parts.md) has the argument and the other designs.

An objective's counters read such windows again at each scrape, and add what they have gained. `magpie_views_lag_seconds` has the oldest debt under `kind="absent_group"`, so the alert still fires.

## Cost

A record at the voters and two logs, which exist only after such a fault. One more field in two messages. A new publisher reads the record before it stores views. A reader makes one more read for each late part in its range.

A backup of those windows waits until the debt is settled, as it did before. Until an upgrade is finalized, and with over 1,000 runs in the record, a lane waits as it did.

## Tests

`ViewLagScenariosTest.laterWindowsDoNotWaitForAGroupThatStaysAway`, which was expected to fail, and `ViewArrearsScenariosTest`.
