# A failed write beside a lost voter needed an operator

Status: fixed for a failed write. After a restart the wait stays. Known from the limits of 0.4.0. Who first saw it was not recorded.

## How it showed

One of three voters was down, and one write of another failed. Its disk worked again at once, but the two waited for the third, or for `give-up`.

## Cause

A failed write stops the voter's server, and the next one began unproven, as after a start of the process.

## Fix

The process remembers its last synced write, its epoch and its promise (`KeptProof`). If the files still hold all three, the new server goes on with the same run and the same proof. To the others that is an election. The proof still ends after silence or a step of the clock, and a run that was replaced does not go on.

A new run with the old proof was turned down: it would outrank a replacement that had started meanwhile.

## Why a restart still waits

Take voters A, B and C, and two runs.

1. C is lost, and A restarts.
2. B is cut off, and A and C commit writes. C is lost, and A restarts with a disk from before those writes.

A has the same files in both. If B has restarted too, it also knows the same, and going on loses the writes. If B has run all along and stayed in touch, it could vouch for A. That is untried.
`status` says that the voter "cannot know that its disk is current", and names the one that it waits for. Five voters go on, unless two are away, as with a zone.

## Cost

None.

## Test

`VoterDisksIT.twoVotersGoOnAfterAFailedWrite`, and `GuardTest.aProofOutlastsAFailedWriteOnlyIfTheFilesHaveNotGoneBack`. `LostVoterTest.twoOfThreeWaitAndANodeWithoutAVoteSaysForWhom` asserts the wait.
