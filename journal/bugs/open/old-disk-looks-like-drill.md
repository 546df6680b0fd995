# One old disk beside a voter that was long away can need an operator

Status: partly fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One voter is restored from a backup, and another has been down since that backup was made. All three are then up, and the third has all the data. Yet they waited for `magpie give-up` (P59) in two cases:

1. The voter that was down had been given up, and the backup is from before that.
2. More than 255 elections were held meanwhile.

Version 0.2 went on by itself. Nothing is lost, and `magpie status` names the two voters.

## Cause

Both are [how the disk of a drill is kept out](../0.4/voters/drill-beside-stopped-cluster.md). In the first case neither of the two knows how the third voter was let in. In the second, its history no longer has their epochs.

## Fix

The second case is fixed. Every voter of a drill has to be let in there, by a leader that no real voter has met. So if the voter that was away knows the leader that last let the third voter in, then the third's disk is not a drill's, however many elections it has seen since.
That voter no longer counts as a bad disk.

Its own history may have forgotten that leader too, after 255 elections. So each voter also notes which leader let in each voter that it sees in its own epoch.

The first case has no fix.

## Why no fix is possible

This holds for the first case. Take voters A, B and C, which are stopped, and a backup of B.

1. B and C start, A is given up, and they commit writes. All stop, B is restored, and all three start.
2. B and C start as a drill on the real machines, and give A up. They stop, B is restored, the restore of C is forgotten, and all three start.

The machines and their files are the same in both runs. In the first, C must be followed at once. In the second, following it replaces the real metadata with the drill's, and storage deletes what the drill had trimmed.
Magpie waits, since a fault may cost time but never a right answer.

That is for three voters. Of four or more, at least two know of the admission, so with all up they go on.

## Cost

Until the operator has decided, the metadata has no quorum. [The table of conflicts](../../../docs/design/metadata.md#histories-that-conflict) says what to do.

## Test

`GuardTest.aVoterThatWasAwayForThatLongIsNoSecondBadDisk` fails without the fix. In one run on real voters, with 265 epochs, all three waited without the fix and lost nothing with it. That run takes minutes, so it is no test.
`GuardTest.aVoterThatHasNotedHowTheThirdWasLetInIsNoSecondBadDisk` has the forgotten leader and the note. A voter that lacks the note still waits, as after an upgrade, so `aVoterThatHasForgottenHowTheThirdWasLetInIsNoSecondBadDisk` is still expected to fail. `BranchTest.aVoterThatWasGivenUpHelpsToMendADiskFromBeforeThat` is expected to fail.

## Review

Someone else only read the argument, and agrees that nothing tells the two runs apart. That was before the fix of the second case.

A tester who did not write the fix tried the second case on real nodes. After 262 elections, with one voter down and another restored, the cluster started unaided and had lost nothing. The disk of a drill with 264 epochs was still kept out of the real cluster. Each was run once.
