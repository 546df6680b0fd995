# On full processors live owners lost their logs

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Three nodes, each on one processor that busy loops shared, took 13 to 18 logs from each other in two minutes. One result was partial with
every node up.

## Cause

A standby's patience followed only the delay with which it heard from anybody, so one prompt peer kept it at 400 ms. Machines that are full
stall at different moments.

## Fix

Patience now also follows the slowest recent reply of every other node, and the delay with which most of the panel answers. So a stall of
any machine, even one too short to cost a log, makes standbys bear longer ones of the others. The owner's own delays do not count, or a bad
link would excuse itself.

In one run of the original load, no log then moved and every result came within a second.

That left the first long stall, from which nothing has been learnt yet. On three nodes that shared one processor, a standby also took logs from an owner whose threads had been late for 2.5 s.
So a standby whose own processors are at least 95% busy now counts as delayed and as stalled already. It bears 1.2 s of silence, and excuses a stall of 3.2 s.

A longer standstill cannot be told from a failure, and moves the logs once. An owner that is alone on full processors still loses its logs to an idle standby, which is what a takeover is for.
A container's quota does not show in the figure. A group whose new owner waits for the voters makes no progress, and counts as missing after `partial_after`.

## Cost

For 12 s after any node has answered slowly, a failure of another is found after up to 1.6 s, not 400 ms. For 12 s after a standby's processors were full, it finds a failure after 1.2 s, and
a stall after 4.4 s, not 1.2 s.

## Test

`FailoverScenariosTest.machinesThatStallInTurnsLoseNoLog`. In `OverloadScenariosTest`, `onFullProcessorsAnOwnerKeepsItsLogsThroughItsFirstStall` and
`onFullProcessorsAnOwnerWhoseGroupsAreStarvedForAWhileKeepsThem`. The cost is bounded by `onFullProcessorsADeadOwnerIsStillReplacedWithinSeconds`.

## Review

A second engineer found that the longer patience let [a stuttering owner](../../open/stutter-holds-window.md) delay results by up to 23 s, and mended most of that. The moved test is unchanged. Container quotas were not tried.

Real nodes later showed that [the first seconds of such a load](sudden-load-moves-logs.md) were not covered.
