# A handover in a drill could unseat a real voter

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A cluster was stopped and copied. In the copy, the seat of a voter whose node had not joined there was passed on. The real node of that voter was up, but had not served since the copy was made, because the other real voters were down.
Once the copy had had two leaders, the real voter gave up its seat and took the copy's voters for today's. The real cluster then lacked a voter (P59).
By reading, that node would also have joined the copy's metadata, and its storage could have deleted what the copy had trimmed. That was not run.

The author of the fix found two more cases by reading, and showed both on real voters. A founder that had retired before the copy was made, and had run ever since, took the copy's seats.
So did a real heir that a drill of five voters had left out, when the drill passed another seat on.

## Cause

A voter answers a stranger that has a later handover, since it [may have missed it](old-founder-revives-past.md). The copy's history goes on from the real voter's, so the two do not conflict.
And the copy had the real addresses in two places. A leader tells former voters who votes now, at their addresses among the members. And voters ask the holders of all seats, at the addresses in the seats.

## Fix

The real voter cannot decide it, since it gets the same messages if the copy is the cluster, which has moved and replaced it. We looked at answering such a stranger only if all seats have passed on.
That leaves the drill that passes on all of them, and would shut out a wiped voter that has moved, so it was not built.

The copy can decide it. A voter that joins now compares its configuration with the members' entries, before it registers. If it has moved, and so has every voter that it lists, then the metadata came from elsewhere.
A voter that merely moves never finds that, because it must list another that has stayed. `ClusterCopy` then takes the original's voters out of the metadata:

- Members at addresses that the configuration does not list lose the role of a voter, so no leader reminds them. A node registers its roles again when it joins.
- The seat of a voter that is left out moves to an address in the copy's configuration.

A tester of this fix found a hole in it. A drill that listed only three of five voters had no address for the other two seats, so they kept the real ones, and a handover in the drill captured a real voter.
Such a seat now moves to ports of the copy's own host at which nobody answers. The seats are taken from the voter's own list if the metadata has none yet.

We first thought of recording where a copy began, and of comparing each member's last start with that. The two edits need no new record, and no code that reads the metadata had to change.

A copy whose configurations list a real voter still [looks like nodes that have moved](../../../../docs/design/metadata.md#a-copy-of-the-cluster).

## Cost

A voter reads one more entry as it joins, and a few more if it has moved. No format has changed.
A cluster whose voters all get new addresses or names at once looks like a copy. Its leader then no longer reminds a former voter until that has joined again, so the voter's note of its retirement must do alone.

## Test

In `BranchTest`, `aHandoverInADrillUnseatsNoRealVoter`, `aHandoverInADrillDoesNotMisleadARetiredFounder` and `aHandoverInADrillOfFiveVotersDoesNotMisleadARealHeirThatItLeavesOut`. All three fail without the fix.
`aHandoverInADrillThatListsOnlyThreeOfFiveMisleadsNoRealVoter` failed with its first version.

## Review

A tester who did not write the fix ran drills with handovers and restarts on real nodes. The real cluster was unharmed by a drill beside it as it ran, and by drills of three and of five voters that left out a voter which had moved. A real cluster whose nodes all moved at once went on.
The first version of the fix left a hole, which the code before it had too. If a drill of five voters listed only the three that it had, the other seats kept their real addresses. A handover then captured a real voter, and the real cluster had no quorum afterwards.
The tester also found that a drill cannot give up a left-out voter that has ever moved while the real one is up, since `give-up` asks the real one.

Another tester who did not write the fix ran a drill that listed three of five voters, beside one real voter that had moved before. A fourth voter joined the drill late, a seat passed on, and the drill restarted. The real voter kept its seats, and the real cluster lost nothing.
A real cluster whose three voters all moved while one was down went on, and took that one back. If three of five moved and listed only each other, the other two waited until their configurations named the new addresses, and then got their seats back.
This also showed an older bug, in which [a voter that was down misses a move](../../0.5/voters/absent-voter-misses-move.md).
