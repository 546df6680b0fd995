# A drill cannot give up a voter that has ever moved

Status: open.

## How it showed

Found by a tester of the voters. A restore drill with two of three voters ran beside the real cluster, whose third voter had once moved to another address.
In the drill, `magpie give-up` refused that voter as "up and healthy", so the drill never had a quorum. The real cluster was unharmed.

## Cause

A seat that has moved outranks the configuration, so the drill knows the third voter at its real address. `give-up` guards against a mistyped name by asking whether the node is healthy and has its database.
Neither question introduces the asker, so the real voter answers both.

## Fix

None, and none was tried. `give-up` could skip a voter that has not [welcomed this node](../docs/metadata.md#a-copy-of-the-cluster). But a real node that has just started, or that has moved and lists only former voters, is not welcome either.
Through such a node, a mistyped name would then make the real voters trust disks that may be old. That can lose metadata, which is worse than this bug.

Until then, run the drill with all voters, or keep it from reaching the real one. It passed while the real voter was stopped.

## Cost

None.

## Test

`GiveUpTest.soItMayIfThatVoterHasEverMoved` is expected to fail. The same case passes with a voter that has never moved.
