# One disk from a drill won, if the cluster had stood still meanwhile

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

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

That left a drill of only two voters, after which just one real voter seems to have gone back, and a drill that stopped before it had made its notes.
The second attempt kept a copy of the notes beside the data folder. It failed whenever the drill ran on the real machines, and we argued that no fix was possible: the same files arise if two voters go on after `give-up`, and one of them is then restored from before it.
That argument took this for one bad disk. But `give-up` declares the missing voter's disk lost, so until that voter has caught up, the restored one is the second.

Every voter of a copy has to start there, and gets into its first epoch only with the promises of a quorum of the others, or with an overrule in their place. It now writes that *admission* down before it takes any data of the epoch.
If a whole quorum with data knows nothing of another voter's admission, all of them count as bad disks, so nobody is elected. At first a voter counted as knowing if it had promised that epoch's number or a later one, so a real election that came to nothing let a short drill pass.
Now each voter writes down to which leader's run it makes a promise. It knows of an admission only if that run is in its promises or its history, or if it has served since, in which case a copy's history conflicts with its own.
The copy beside the data folder is gone.

## Cost

One small file, written once in each epoch. A voter also waits for it at each promise, which makes an election two syncs longer, and at each start. Two voters that really were restored from earlier epochs now wait for `give-up`, where they used to follow the third.
So does one that is restored from before a `give-up`, if the voter that was given up has not caught up since, which is [an open bug](../../open/old-disk-looks-like-drill.md). A voter with an old disk from before a handover needs two others to tell it of that.

## Test

In `BranchTest`, `theDiskOfADrillBesideAStoppedClusterIsNotFollowed`, `theDiskOfADrillWithTwoVotersOnOtherMachinesIsNotFollowed`, `aRealVoterDoesNotTakeItsSeatsFromTheDiskOfADrill`, `theClusterGoesOnOnceTheDiskOfADrillIsErased` and `theHeirOfSuchADrillIsNeitherBelievedNorIgnored`.
`theDiskOfADrillWithTwoVotersIsNotFollowed` and `theDiskOfADrillWhichRanForAMomentIsNotFollowed` fail without the admission, and `aDrillThatRanForAMomentIsNotFollowedAfterARealElectionThatCameToNothing` without the promises. `aVoterWhoseDiskIsFromBeforeAHandoverBelievesTwoOthers` and
`aVoterThatWasGivenUpHelpsToMendADiskThatIsEmptyOrFromAfterThat` show that one bad disk still heals.

## Review

Another engineer looked for ways in which good disks could seem to have gone back, by reading, and found none. The first argument that no fix is possible compared only the data folders, although a machine can remember more.
That engineer added the copy beside the folder and the rule for handovers.

A third engineer only read both, and found no fault. The changed setups of the existing tests remove only the new records that would keep those tests from reaching their cases, and their assertions are kept.

These reviews came before the admission.

Someone else looked for ways in which the admission could stop a cluster with one bad disk. There was none in 69 random histories on real voters, which included `give-up` and disks from before it.

A fourth engineer ran `VoterSearchTest` with 120 new seeds, and no single bad disk made the admission hold up an election. That engineer showed that a short drill passed after a real election that came to nothing, and added the promises.
With those, 55 of 60 further stories passed. The other five failed in the same moment, each with a voter down and another [out of touch](../../open/pause-beside-lost-voter.md), apparently through [a stall](stall-fails-voter-tests.md) of the busy test machine. They passed when run again.
The voter that was given up has no bad disk, so the wait beside it is listed as a bug and not as a cost.

A fifth engineer only read the promises, with three and five voters and with a handover, and found no false alarm from one bad disk and no way for a drill's leader to be among them.
The changes to `GuardTest`, `StoredNotes` and `VoterCluster` follow the new notes or move code into helpers, and assert what they did.
