# A handover in a drill can unseat a real voter

Status: open.

## How it showed

A cluster is stopped and copied. In the copy, the seat of a voter whose node has not joined there is passed on. The real node of that voter is up, but has not served since the copy was made, because the other real voters are down.
Once the copy has had two leaders, the real voter gives up its seat and takes the copy's voters for today's. The real cluster then lacks a voter (P59).
By reading, that node would also join the copy's metadata, and its storage could delete what the copy has trimmed. That was not run.

## Cause

A leader tells former voters who votes now, at their addresses in the metadata, which in a copy are the real ones. A voter answers a stranger that has a later handover, since it [may have missed it](bug-old-founder-revives-past.md).
The copy's history goes on from the real voter's, so the two do not conflict.

## Fix

None. We looked at answering such a stranger only if all seats have passed on. That leaves the drill that passes on all of them, and would shut out a wiped voter that has moved, so it was not built.

The real voter cannot decide it. It gets the same messages if the copy is the cluster, which has moved and replaced it.
The copy could leave members alone that have not been present since it began, but nothing records where a copy began. That was not tried. Until then, keep a drill from reaching the real machines.

## Cost

None.

## Test

`BranchTest.aHandoverInADrillUnseatsNoRealVoter` is expected to fail.

## Review

Someone else only read this. It shows that the real voter cannot decide, but not that no fix is possible. Since data may be lost, the fix on the copy's side should be tried.
