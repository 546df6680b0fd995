# A restore drill that leaves out storage nodes fenced the real logs again and again

Status: partly fixed. Found by an outside test of drills. 0.4.0 does it too.

## How it showed

The voters' disks were copied, and started on other machines. Two real storage nodes were left out of the drill, and it could reach them. In 4 of 4 runs the real writers were stopped 31 to 243 times in 70 to 90 s, and up to 36 of 48 real results were cut short. No event was lost.
With the storage ports closed to the drill, nothing happened. [An earlier entry](bug-drill-writes-to-real-bookie.md) admits only one such takeover.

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

## What remains

A tester started the drill while the real voters were still stopped for the copy. The real storage nodes had then left no new mark, and passed as the drill's own for the rest of their runs.
The drill fenced them, and sent them its segments. The real cluster listed some of those as its own, and its logs then waited for an operator, in three runs of three.

No fix was tried. A bookie could count as ours only once it has left a mark under the present voters, or its report could name those. Until then, start the real voters first, or close the real storage ports to the drill.
`LiveCopyTest.norDoesItIfTheRealVotersHaveNotRunSinceTheCopy` is expected to fail.
