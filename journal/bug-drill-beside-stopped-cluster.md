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

## Why no fix is possible

If the copy ran with only two of its three voters, or for under a second, the voters cannot notice. Compare a run without any copy, in which the same two voters ran on the real machines, and then one of them got an old disk.
The three disks are the same in both runs. In the second, the voter that is ahead has the only copy of committed writes, and one bad disk must heal without an operator. So it leads in the first run too.

## Cost

One more small file, written once in each epoch. Two voters that really were restored from earlier epochs now wait for `give-up`, where they used to follow the third.

## Test

In `BranchTest`, `theDiskOfADrillBesideAStoppedClusterIsNotFollowed`, `norAreItsSeatsTaken`, `andTheClusterGoesOnOnceThatDiskIsErased` and `theHeirOfSuchADrillIsNeitherBelievedNorIgnored`.
`aVoterWhoseDiskIsFromBeforeAHandoverBelievesTwoOthers` shows that one old disk still heals. `norIsThatOfADrillWithTwoVoters` shows what is left, and is expected to fail.
