# A failed write beside a lost voter needed an operator

Status: partly fixed. Known from the limits of 0.4.0. Who first saw it was not recorded.

## How it showed

One of three voters was down, and one write of another failed. Its disk worked again at once, but the two waited for the third, or for `give-up`.

## Cause

A failed write stops the voter's server, and the next one began unproven, as after a start of the process.

## Fix

The process remembers its last synced write, its epoch and its promise (`KeptProof`). If the files still hold all three, the new server goes on with the same run and the same proof. To the others that is an election. The proof still ends after silence or a step of the clock, and a run that was replaced does not go on.

A new run with the old proof was turned down: it would outrank a replacement that had started meanwhile.

## A restart

Once a voter of three has been silent for five seconds and is not connected, the leader begins its *absence*. The other voter agrees when it holds all that the absent one can have acknowledged, and both note it on disk (`Absences`).
A voter that hears of its own absence loses its proof, whatever its clock says. It then needs both others, and counts neither until that one has ended the absence on its disk.

So while an honest voter says that the absence lasts, every write and every epoch has needed it. If both say so, one of them is honest, and they go on. One must also be proven, since a voter that was down may have been given up meanwhile.

Two simpler rules were turned down on paper. The running voter's word alone fails if its machine is resumed from a snapshot of that time. Trusting the third to lapse by its own clock fails if it was frozen.

## What still waits

Take voters A, B and C, and two runs.

1. C is lost, and A restarts.
2. B is cut off, and A and C commit writes. C is lost, and A restarts with a disk from before those writes.

A has the same files in both. B knows the same too, if A went down before the two had agreed on the absence. Going on then loses the writes.
An emptied A, or one with a disk from before the absence, has no note and waits too. So do both if B has restarted as well: C may have returned meanwhile, and an operator given B up.
`status` says that the voter "cannot know that its disk is current", and names the one that it waits for.

Three machines have these waits, and so do four in three zones. [Four or six voters](even-voters.md) have none. Five wait after a restart while two are away, as with a zone. Absences for two of five were not tried.

On three real nodes, the restarted one was ready after 5 s. But the logs that it had owned still [waited for the lost storage node](bug-log-waits-for-absent-member.md), so an operator is still needed for those.

## Cost

A voter that was away joins up to half a second later, and only while both others can write to their disks. Absences begin with format 10.

## Test

`VoterDisksIT.twoVotersGoOnAfterAFailedWrite`, and `GuardTest.aProofOutlastsAFailedWriteOnlyIfTheFilesHaveNotGoneBack`.
For a restart, `LostVoterTest.twoOfThreeRestartInTurnBesideALostVoterThoughOneDiskIsOld`, and in `GuardTest` `aVoterThatWasAwayReturnsOnlyOnceBothOthersHaveEndedItsAbsence` and `aRestartedVoterNeedsOnlyAProvenOneWhileBothSayThatTheThirdIsAway`.
`LostVoterTest.twoOfThreeWaitAndANodeWithoutAVoteSaysForWhom` asserts the wait.
