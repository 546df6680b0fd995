# Later windows' views wait for a group that stays away

Status: open. It is the price of removing the fold's timer, and was found by reading.

If a result has counted a group, and that group's log cannot be served before its views are folded, the lane stops at that window. Later results come without the group, but their views wait. Once that has lasted for `retention`, the healthy groups' events of those windows expire unfolded. 0.6.0 went on after a minute, and lost that group's part instead.

It takes a log that no node can serve, which is beyond the faults that Magpie rides out. `MagpieViewsBehind` fires after five minutes, and the publisher logs the groups that it waits for. Giving the log up ends the wait.

A fix must store the later windows first, and revise this one with its blocks and hours. None was tried.

`ViewLagScenariosTest.laterWindowsDoNotWaitForAGroupThatStaysAway` is expected to fail.
