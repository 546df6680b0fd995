# A new cluster kept three copies until enough of its machines had joined

Status: partly fixed. It remains only for files that are written by hand. Found by an outside test of the operator's tools.

## How it showed

One of five listed machines stayed down at the first start. The cluster was ready, showed no node as down, and said "3 copies, receipts at 2", in 2 of 2 runs. With all five it kept four. No loss was seen, but such segments have [the weaknesses of three copies](../../decisions/storage/resumes-by-deployment.md), and never get a fourth.

Four copies on four machines covered that case. It remained if one of four was absent, or if the voters had machines of their own.

## Cause

`Copies.in` counts members, and a node was none before it had joined once. A configuration lists only the voters, so no running node knew of the absent one.

## Fix

`setup` and a local cluster write the storage nodes without a vote into `first-members.json`, beside each configuration. The node that founds the cluster enters them as members before it writes the cluster's definition.
From then on such a node is like any that is down: `status` shows it, segments list it, it fetches its copies when it comes, and it can be drained and removed.

There is no such file if five voters store, since a cluster needs four of them to begin.
If only some of five do, they are listed too. We had left them out, and a tester then got three copies on four storing voters, of which one was absent.

| Another way | Why not |
|---|---|
| `setup` writes `copies = 4` | Nothing is saved until the fourth machine comes, and the cluster can never shrink to three. |
| A key with the number of machines | 0.4.0 refuses unknown keys, so a node could not go back. A number also cannot say who is missing. |
| Receipts at all three until the fourth has come | A new cluster of three would look the same. |

The chart writes that file too, if it has three voters and more replicas. It cannot know their zones, which count once they have joined.

## What remains

Files that are written by hand list only the voters. Take three such nodes, whose operator means to start a fourth, and three whose operator does not. Their files, disks and messages are the same, and the latter must give receipts.
So no fix exists, short of a file that names the fourth. Meanwhile a receipt [waits for all three](../../decisions/storage/spare-copy.md) while they keep pace.

## Cost

A listed machine that never comes must be drained and removed before `/-/safe-to-stop` says yes.

## Test

`FourCopiesIT.aNewClusterKeepsFourCopiesThoughOneOfItsMachinesIsDown` had been expected to fail. `aListedMachineThatNeverComesCanBeDrainedAndRemoved` has the way out, and `soItDoesIfThatMachineIsOneOfFiveVotersOfWhichFourStore` the tester's case.
That tester's script now sees four copies too.

`scripts/check-chart` failed without the chart's list. Three real nodes with that list kept four copies, and the fourth joined later under another address. No Kubernetes ran them.
`FourCopiesIT.soItDoesIfNoFileListsThatMachine` shows what remains, and is expected to fail.
