# A restore drill that leaves out storage nodes fenced the real logs again and again

Status: fixed. Found by an outside test of drills. 0.4.0 does it too.

## How it showed

The voters' disks were copied, and started on other machines. Two real storage nodes were left out of the drill, and it could reach them. In 4 of 4 runs the real writers were stopped 31 to 243 times in 70 to 90 s, and up to 36 of 48 real results were cut short. No event was lost.
With the storage ports closed to the drill, nothing happened. [An earlier entry](../../0.4/voters/drill-writes-to-real-bookie.md) admits only one such takeover.

## Cause

By the logs, the drill takes the real nodes' tails for segments that its own metadata has lost, and lists them again (`TailSurvey`). It fences them, the real writer opens others, and so on.
A bookie checks whom a request is for, but not who sends it.

## Fix

A node already knew such bookies as strangers, by marks that its metadata lacks, but heeded that only for appends. Now fences, questions for tails and write-backs all pass through `OwnBookies`.
It sends them only to a bookie whose mark the metadata has shown. Unlike an append, they are not let pass while the metadata is silent. To the drill, the real nodes are simply down.

We did not have bookies check their callers. That needs a new field in each request, and a node that has just joined would be refused. So a drill that runs 0.4.0 still disturbs the real cluster.

## Cost

A probe and a read of the metadata before the first fence to a run that has not been checked yet. That is rare, except above 32 nodes.

## Test

`LiveCopyTest.aDrillNeitherListsNorFencesTheSegmentsOfNodesThatItLeftOut` and `norDoesItFenceOneThatWasOpenWhenTheCopyWasMade` both failed before.
Beside five real nodes, a drill of their three voters stopped real writers 158 times in 70 s before the fix, and never after it.

## While the real voters are stopped

A tester started the drill while the real voters were still stopped for the copy. The real storage nodes had then left no new mark, and passed as the drill's own for the rest of their runs.
The drill fenced them, and sent them its segments. The real cluster listed some of those as its own, in four runs of four. It then replayed the drill's events, or its logs waited for an operator.

No mark can tell the two clusters apart at that moment, but their addresses can. A real node refuses the drill's greeting on its peer port, and `Fellows` already used that to keep real URLs from the drill's clients.
Now it also guards each connection to a storage port. An address that a node found on joining is dialled only after its node has answered the greeting, or has been present for 18 s, which no inherited session is.
That covers appends, tails and reads too, also while the metadata is silent, and before the first probe in a crowd. No message changes, and real nodes of 0.4.0 have the same greeting.

| Another way, not built | Why not |
|---|---|
| A bookie is ours once it has left a new mark | Each start would wait a second for marks, and a takeover in a crowd much longer. |
| Its report names its voters | Real nodes of 0.4.0 name none, and a drill is how one rehearses the upgrade. |
| The copy erases the inherited addresses | A cluster whose voters get new ports looks like a copy, and would lose its running storage nodes. |

It costs one round trip before the first connection to each such node. For 18 s after a node's start, a bookie whose peer port it cannot reach seems down to it. If that bookie's node has no session either, this lasts until one of the two is back.

A drill's node that has the very peer address of a real member passes the greeting. Only the marks guard against that one.

`CopyOfTheClusterIT.itSendsNothingToRealStorageWhileTheRealVotersAreStopped` failed before. It has real nodes, and allows no connection at all. It replaces a case of `LiveCopyTest` that was expected to fail, whose fixture has no peer ports.
The tester's script then found none of the drill's events in the real replay, no writer stopped, and all 4,688 real events kept.
