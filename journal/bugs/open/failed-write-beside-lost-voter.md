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

A has the same files in both. If B has restarted too, it also knows the same, and going on loses the writes. If B has run all along and stayed in touch, it might vouch for A, but our one attempt at that lost data.
`status` says that the voter "cannot know that its disk is current", and names the one that it waits for. Five voters go on, unless two are away, as with a zone. [Four or six](../../decisions/voters/even-voters.md) go on.

## A failed attempt: absences

Once a voter of three had been silent for five seconds, the other two noted its *absence* on disk. It could return only after both had ended that note.
So while an honest voter said that the absence lasted, every write had needed that voter. Two with the same note went on after a restart, if one of them was still proven. We built this without a model.

On three real nodes, the restarted voter was ready after 5 s. Then a tester of the change split a cluster with one old disk:

1. C is down for 14 s, and B's disk is backed up, with the note.
2. A is cut off. C returns, A gets a stand-in, and the three confirm a region.
3. B restarts from the backup, and reaches only the old A.

Within 6 s, B and the old A served without the region. Both sides confirmed writes, and still differed 30 s after the links had healed. With `give-up` in place of the stand-in, the region was lost and C was shut out.

The rule took A's proof to show that A had been neither replaced nor given up. But silence ends no proof while the third voter seems to be down, so A kept its proof and a stale note on a good disk.
A limit on the time since A last heard B would only narrow this, since a stand-in joins within seconds. The rule cured only a wait, so we took it out. In both cases, B now waits and gives no answer.

Two simpler rules were turned down on paper. The running voter's word alone fails if its machine is resumed from a snapshot of that time. Trusting the third to lapse by its own clock fails if it was frozen.

## Cost

None.

## Test

`VoterDisksIT.twoVotersGoOnAfterAFailedWrite`, and `GuardTest.aProofOutlastsAFailedWriteOnlyIfTheFilesHaveNotGoneBack`. `LostVoterTest.twoOfThreeWaitAndANodeWithoutAVoteSaysForWhom` asserts the wait, and `oneOfThreeRestartsBesideALostVoter` is expected to fail.
