# One disk from a drill won, if the cluster had stood still meanwhile

Status: fixed.

## How it showed

A cluster was stopped and copied, and the copy was run, as for a rehearsal of an upgrade. The real cluster was then started with one of the copy's disks by mistake.
That voter was elected, and the copy's metadata replaced the cluster's. Storage then deleted the ledgers that the copy had trimmed.

## Cause

The copy's history went on from the cluster's, so the two did not conflict. The real voters looked like one that lags and one with an old disk, which is allowed.

## Fix

Each voter notes the last epoch in which it has seen each of the others, and tells them. A voter that lacks such an epoch does not merely lag: its disk has gone back. The copy's disk says that of both real voters.
A quorum plus one allows for one bad disk, so all three wait, and `magpie status` names the two. Once the wrong disk is erased, they go on by themselves.

A copy that ran for under a second, or with only two of its three voters, leaves too little to notice.

## Cost

One more small file, written once in each epoch. Two voters that really were restored from earlier epochs now wait for `give-up`, where they used to follow the third.

## Test

`BranchTest.theDiskOfADrillBesideAStoppedClusterIsNotFollowed`.
