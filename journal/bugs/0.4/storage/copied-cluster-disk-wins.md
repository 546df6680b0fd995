# A disk from a restore drill overwrote the good voters

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A copy of a cluster was started a few times. One of its disks was later given to a node of the real cluster, which then took the lead, and the real history was dropped.

## Cause

The copy had the same cluster id and a higher epoch. Voters compared only positions, so a branch looked like a continuation.

## Fix

Voters compare [their histories](../../../../docs/design/metadata.md#histories-that-conflict), and ignore one that has gone on without what the other knows to be committed. Its roster and its seats are ignored too, so the good voters do not even restart.
The lone voter keeps its files and says why it waits, and its node does not open its storage. We chose not to let it heal by copying: after [a resumed snapshot](../../terms/reverted-machine-stays-proven.md) the lone voter is the one that is right.

## Cost

That node needs an operator, and if all crash before one comes, the others wait too. A chain forgets all but 255 epochs, so voters also wait if a whole quorum is further behind than that. One voter that was away for so long, beside one that is restored from as far back, thus needs `give-up`.

## Test

`BranchTest.theDiskOfARestoreDrillIsKeptOut`, `HistoryTest`, and `GuardTest.aChainThatHasForgottenAWholeQuorumsEpochsIsNotFollowed`.

## Review

Someone else found that the drill's seats [still reached the real voters through other nodes](../voters/drill-seats-from-another-node.md), which is now fixed.
The test does assert both the refusal and that no write is lost, but for the voters only: that the node leaves its storage shut is tested only as far as `hasAnotherHistory`.
