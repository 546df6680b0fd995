# One disk from a drill won, if the cluster had stood still meanwhile

Status: partly fixed.

## How it showed

A cluster was stopped and copied, and the copy was run, as for a rehearsal of an upgrade. The real cluster was then started with one of the copy's disks by mistake.
That voter was elected, and the copy's metadata replaced the cluster's. Storage then deleted the ledgers that the copy had trimmed.

## Cause

The copy's history went on from the cluster's, so the two did not conflict. The real voters looked like one that lags and one with an old disk, which is allowed.

## Fix

Each voter notes the last epoch in which it has seen each of the others, and tells them. A voter that lacks such an epoch does not merely lag: its disk has gone back. The copy's disk says that of both real voters.
A quorum plus one allows for one bad disk, so all three wait, and `magpie status` names the two. Once the wrong disk is erased, they go on by themselves.

At first, if the drill had passed a seat on, the real voters took its seats before they found that they must wait, and `give-up` would have gone on without the leaver's writes.
Now a voter that is said to have gone back believes a handover only from a proven voter or from two tellers. No node believes one from a node that has never served, such as a real heir that has listened to the drill's disk.

A drill of only two voters makes just one real voter seem to have gone back. So each voter keeps a second copy of its notes beside its data folder. If the folder is ahead of that copy, it has run on another machine,
and beside a voter that seems to have gone back it counts as a second bad disk.

## Why no fix is possible

What is left is a copy that ran with only two of its three voters, either on the real machines or on one that then takes a real machine's place. Compare a run without any copy, in which the same two voters went on after `give-up`, and then one of those machines was restored from a backup.
The three machines have the same files in both runs. In the second, the voter that is ahead has the only copy of committed writes, and one bad disk must heal without an operator. So it leads in the first run too.
A copy that ran for under a second has made no notes yet, and looks like a cluster that crashed in an election.

## Cost

Two more small files, written once in each epoch, one of them outside the data folder. Two voters that really were restored from earlier epochs now wait for `give-up`, where they used to follow the third.
So does one, if another's data was just moved to a machine that had run that voter before. A voter with an old disk from before a handover needs two others to tell it of that.

## Test

In `BranchTest`, `theDiskOfADrillBesideAStoppedClusterIsNotFollowed`, `norIsThatOfADrillWithTwoVotersOnOtherMachines`, `norAreItsSeatsTaken`, `andTheClusterGoesOnOnceThatDiskIsErased` and `theHeirOfSuchADrillIsNeitherBelievedNorIgnored`.
`aVoterWhoseDiskIsFromBeforeAHandoverBelievesTwoOthers` shows that one old disk still heals. `norIsThatOfADrillWithTwoVoters` shows what is left, and is expected to fail.

## Review

Another engineer looked for ways in which good disks could seem to have gone back, by reading, and found none. The first argument that no fix is possible compared only the data folders, although a machine can remember more.
That engineer added the copy beside the folder and the rule for handovers.

A third engineer only read both, and found no fault. The changed setups of the existing tests remove only the new records that would keep those tests from reaching their cases, and their assertions are kept.
