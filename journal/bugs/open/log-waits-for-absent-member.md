# After a crash of all, a log waits for a member that stays away

Status: partly fixed. With three copies it remains for a member that may have been sent entries of the open segment. Four copies, the default on four or more machines outside three zones, end it.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All five nodes lost power, and one that was no voter stayed away. The logs of which it was a member, the results among them, waited for it, and `status` said so. They went on once it was back. Otherwise it takes `magpie give-up`.

## Cause

[A bookie that has restarted does not trust its disk](../../../docs/design/storage.md#a-bookie-does-not-trust-its-disk), so it cannot say that it never had an entry. A takeover then needs the answers of all three members.

## Why no fix is possible

Take members a, b and c. In the first run, all lose power at some moment t, and b stays away. In the second, c is paused at t, a and b give a receipt for an event e, and then all lose power. The disk of a is put back to t, which is the one old disk that is allowed, and b stays away.
Now a and c hold the same bytes in both runs, their voters' included. To go on publishes e's window without it in the second (P2), and to wait needs an operator in the first (P59). We wait, since that can be ended and loses nothing.

## Test

`BadDiskTest.afterACrashOfAllALogGoesOnWithoutAMemberThatStaysAway` is expected to fail. `WaitingIT` shows that `give-up` ends the wait.

## Review

Someone else only read the argument, and agrees. The second run needs just one old disk, which P2 allows.

## With four copies

The proof above is about three machines, and stands for three copies, as does the test that is expected to fail. [Four copies](../../decisions/storage/four-copies.md) end the bug, and `FourCopiesTest.afterACrashOfAllALogGoesOnWithoutOneMemberAndWithAnOldDisk` tells the same story with them. `FourCopiesIT` does it on five real nodes.

## A member that was lost earlier

The proof needs b to have been able to take the entry. But a log also waited for a b that had been down for weeks, whenever a or c restarted. Its writer had sent b nothing, and no takeover could know that.

A segment with receipts at two of three now names the member that was down when it began (`leftOut`), and its writer never feeds that one. Each receipt is then on both others, of which one has a good disk, so their two answers end the log.
The writer settles this before it takes the ledger's id, so a resume cannot make it differ from the manifest. It begins such a segment by itself once a member has been away for 30 s, and an ordinary one when that returns.

So the wait remains if b was lost in the last 30 s before the restart, or while the voters had no quorum. It costs one roll-over, and a name in the manifest. 0.4.0 ignores that name and may drop it, and the log then waits as before.
The rule trusts the manifest. If an operator put the metadata back to such a segment, and only b and one old disk knew of a later one, the log would now go on without that.

`LeftOutMemberTest` has both cases that go on, which failed before, and shows that b is awaited again once it has been back.
With a voter on a node of its own, we killed one of three real storage nodes, and 35 s later the others in turn. Results and receipts went on after each restart.
On just three machines, the same three also vote, and [the voters still wait](failed-write-beside-lost-voter.md#why-a-restart-still-waits) for the lost one. So such a cluster still needs an operator after the restart.

## In three zones

The proof does not cover receipts at all three, where any two members outvote one bad disk. But let both of those disks have lost their last writes. They then look as after a plain power cut, and only the absent member has the entries.
Such a cluster promises to bear two bad disks, and it does so by this wait. With four machines, its segment may also be one of those with receipts at two, which the manifest does not say. So the wait stays, and `status` names the member.

## Three more waits

Each of these stays too, since the nodes that answer are the same as in a run in which going on loses data.

| The wait | The run in which going on loses | What `status` says | Test |
|---|---|---|---|
| Two of four members have different versions of an entry, and the third with a vote is silent. | That one and the resumed writer's member may have given a receipt for either version. | "waiting for storage node d, which may hold acknowledged entries" | `TwoVersionsTest.twoMembersOutsideTheWritersMachineDecideAndATieWaits` |
| A power cut left garbage in the last record on two of three disks. | Those two had acknowledged the entry, and it rotted on both. Its window could be published a second time, with other figures. | that the entry "is damaged on" those nodes, and the two ways out | `DamagedCopiesTest.damageOnTheOnlyTwoCopiesFailsATakeover` |
| A disk from a copy of the cluster knows a segment that the metadata lacks. | The disk is the cluster's own, the metadata went back, and the segment's other holder lost its disk. | "the metadata lacks a segment that is known to" that node | `ManifestTailTest.aSegmentThatOneDiskAloneKnowsStopsItsLogUntilItIsRestored` |
